#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <optional>

#include "client/cache/object_cache.h"
#include "client/lease/reference_table.h"
#include "model/credential_rights.h"
#include "runtime/timer.h"

namespace epochfs::client {

// The entries through which a restricted client has reached its referenced objects and their
// ancestors. It outlives sessions.
//
// Beneath a directory that the credential may search but not list, a shard accepts only a current
// lease as the proof of a lookup. Programs do not repeat their lookups, so the client must.
class PathTable {
 public:
  PathTable(Runtime& runtime, const ReferenceTable& references)
      : references_(references), pruning_timer_(runtime) {}

  void record_entry(InodeId child_id, Key entry_key);
  // Returns the highest key on the object's path that such a proof needs and that `cache` lacks.
  [[nodiscard]] std::optional<Key> find_unleased_key(InodeId inode_id, const ObjectCache& cache,
                                                     CredentialRights rights) const;

 private:
  static constexpr size_t kMinPruningSize = 4096;

  void erase_unreferenced_paths();

  const ReferenceTable& references_;
  absl::btree_map<InodeId, Key> entry_keys_;
  size_t pruning_size_ = kMinPruningSize;
  Timer pruning_timer_;
};

}  // namespace epochfs::client
