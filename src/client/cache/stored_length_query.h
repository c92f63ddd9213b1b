#pragma once

#include <memory>

#include "client/cache/block_cache.h"
#include "client/link/shard_requester.h"

namespace epochfs::client {

// Obtains the stored lengths of a run of blocks without their data, over several attempts of one
// operation. It asks the shard only for the blocks that are not in memory.
class StoredLengthQuery : public std::enable_shared_from_this<StoredLengthQuery> {
 public:
  explicit StoredLengthQuery(const Inode& inode)
      : inode_id_(inode.inode_id), data_version_(get_data_version(inode.status)) {}

  [[nodiscard]] InodeId get_inode_id() const { return inode_id_; }
  // Returns the request to wait for, which may have failed, or null once all of `run` is known. The
  // status of `inode` must be leased.
  [[nodiscard]] SharedOutcome continue_query(const BlockCache& blocks, ShardRequester& requester,
                                             const Inode& inode, const BlockRun& run);
  [[nodiscard]] uint64_t get_stored_length(const BlockCache& blocks, const Inode& inode,
                                           uint64_t block_index) const;
  // False if the file has changed since the construction, or the shard has withheld a length.
  [[nodiscard]] bool is_exact(const Inode& inode) const {
    return is_complete_ && get_data_version(inode.status) == data_version_;
  }

 private:
  const InodeId inode_id_;
  const DataVersion data_version_;
  bool is_complete_ = true;
  uint64_t next_index_ = 0;
  RangeMap<uint32_t> lengths_;  // By (inode id, block index).
  SharedOutcome request_;
};

}  // namespace epochfs::client
