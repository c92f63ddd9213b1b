#pragma once

#include <absl/container/btree_set.h>

#include <cstddef>
#include <optional>

#include "model/identifiers.h"
#include "server/record_prefix.h"
#include "storage/record_store.h"

namespace epochfs::server {

// A replicated set of inode ids, with one empty record per id. It keeps the lowest
// `cache_id_count` ids in memory, and looks up the others in the records.
class MarkerSet {
 public:
  MarkerSet(storage::RecordStore& records, RecordPrefix prefix, size_t cache_id_count = 16384);

  void set_marker(InodeId inode_id, bool is_marked);
  [[nodiscard]] bool contains(InodeId inode_id) const;
  // Returns the lowest member that is not below `inode_id`.
  [[nodiscard]] std::optional<InodeId> find_next_marker(InodeId inode_id) const;

 private:
  // Reads the members from `cache_end_id_` on, until the cache is full.
  void fill_cache();

  storage::RecordStore& records_;
  RecordPrefix prefix_;
  size_t cache_id_count_;
  absl::btree_set<InodeId> cached_ids_;      // All members below `cache_end_id_`.
  std::optional<InodeId> cache_end_id_ = 0;  // Absent while all members are cached.
};

}  // namespace epochfs::server
