#pragma once

#include <absl/container/btree_set.h>

#include "model/identifiers.h"
#include "server/record_prefix.h"
#include "storage/record_store.h"

namespace epochfs::server {

// A replicated set of inode ids that is also kept in memory: one empty record per id.
class MarkerSet {
 public:
  MarkerSet(storage::RecordStore& records, RecordPrefix prefix);

  void set_marker(InodeId inode_id, bool is_marked);
  [[nodiscard]] bool contains(InodeId inode_id) const { return inode_ids_.contains(inode_id); }
  [[nodiscard]] const absl::btree_set<InodeId>& get_inode_ids() const { return inode_ids_; }

 private:
  storage::RecordStore& records_;
  RecordPrefix prefix_;
  absl::btree_set<InodeId> inode_ids_;
};

}  // namespace epochfs::server
