#pragma once

#include <cstdint>

#include "model/identifiers.h"
#include "model/key.h"
#include "storage/record_store.h"

namespace epochfs::server {

// Allocates the inode ids of one shard in ascending order, each at most once. Its record also
// carries the participant's format version; the constructor aborts on an unknown one.
class InodeIdAllocator {
 public:
  InodeIdAllocator(storage::RecordStore& records, ShardId shard_id);

  // Returns the keys of `count` unused ids, or of fewer if the shard's ids are exhausted.
  KeyRange allocate_ids(uint32_t count);

  // The keys of all ids allocated so far. The first id of each shard counts as allocated; on the
  // root shard it is that of the root.
  [[nodiscard]] KeyRange get_allocated_range() const { return {{first_id_, 0}, {next_id_, 0}}; }
  [[nodiscard]] bool is_allocated(InodeId inode_id) const {
    return first_id_ <= inode_id && inode_id < next_id_;
  }

 private:
  void persist_state();

  storage::RecordStore& records_;
  InodeId first_id_;
  InodeId next_id_;
};

}  // namespace epochfs::server
