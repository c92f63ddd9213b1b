#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstddef>
#include <optional>
#include <string>

#include "client/cache/object_cache.h"
#include "client/lease/reference_table.h"
#include "model/credential_rights.h"
#include "model/range_map.h"
#include "proto/shard.pb.h"
#include "runtime/timer.h"

namespace epochfs::client {

// The entries through which a restricted client has reached its referenced objects and their
// ancestors. It outlives sessions.
//
// Beneath a directory that the credential may search but not list, a shard needs a current lease
// on the name or on the object. Programs do not repeat their lookups, so the client must. If the
// name has changed, a LookupProof gets the lease on the object.
class PathTable {
 public:
  PathTable(Runtime& runtime, const ReferenceTable& references)
      : references_(references), pruning_timer_(runtime) {}

  void record_entry(InodeId child_id, Key entry_key);
  // `cache` has installed `grant`.
  void record_proofs(const proto::AcquireReply& grant, const ObjectCache& cache);
  [[nodiscard]] std::optional<proto::LookupProof> find_proof(InodeId inode_id) const;
  // Adds the object's entry, if it is known, to `request.entry_hints`.
  void add_entry_hint(InodeId inode_id, proto::AcquireRequest& request) const;
  // Returns the highest key on the object's path that such a proof needs and that `cache` lacks.
  [[nodiscard]] std::optional<Key> find_unleased_key(InodeId inode_id, const ObjectCache& cache,
                                                     CredentialRights rights) const;

 private:
  static constexpr size_t kMinPruningSize = 4096;

  struct Proof {
    InodeId first_inode_id = 0;
    uint32_t inode_count = 0;  // 0 if there is no proof.
    InodeId parent_id = 0;
    std::string token;

    friend bool operator==(const Proof&, const Proof&) = default;
  };

  [[nodiscard]] std::optional<Key> find_unleased_proven_key(InodeId inode_id,
                                                            const ObjectCache& cache) const;
  // Returns the referenced objects and their ancestors.
  [[nodiscard]] absl::btree_set<InodeId> list_used_objects() const;
  void erase_unused_entries();
  void erase_unused_proofs(const ObjectCache& cache);

  const ReferenceTable& references_;
  absl::btree_map<InodeId, Key> entry_keys_;
  RangeMap<Proof> proofs_;
  size_t proof_pruning_size_ = kMinPruningSize;
  size_t pruning_size_ = kMinPruningSize;
  Timer pruning_timer_;
};

}  // namespace epochfs::client
