#include "client/cache/stored_length_query.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "model/file_reservation.h"

namespace epochfs::client {

SharedOutcome StoredLengthQuery::continue_query(const BlockCache& blocks, ShardRequester& requester,
                                                const Inode& inode, const BlockRun& run) {
  if (request_ != nullptr && (!request_->is_finished() || request_->error)) {
    return request_;
  }
  const uint64_t end_index = std::min(run.end, get_block_count(inode.status.size_bytes()));
  next_index_ = find_block(inode.status.holes(), std::max(next_index_, run.begin), false);
  while (next_index_ < end_index && blocks.has_stored_length(inode, next_index_)) {
    // The block may be evicted before the last attempt.
    lengths_.assign_value({{inode_id_, next_index_}, {inode_id_, next_index_ + 1}},
                          blocks.get_stored_length(inode, next_index_));
    next_index_ = find_block(inode.status.holes(), next_index_ + 1, false);
  }
  if (next_index_ >= end_index) {
    return nullptr;
  }
  PROBE("client.stored_lengths_requested");
  const uint64_t block_count = std::min(end_index - next_index_, kMaxLengthQueryBlockCount);
  proto::ShardRequest request;
  request.mutable_read_blocks()->set_omits_data(true);
  proto::BlockRange& range = *request.mutable_read_blocks()->add_ranges();
  range.set_inode_id(inode_id_);
  range.set_first_block_index(next_index_);
  range.set_block_count(block_count);
  request_ = requester.send_request(
      std::move(request),
      {.shard_id = get_shard_id(inode_id_),
       .after_sequence = blocks.get_refetch_sequence(inode_id_)},
      [self = shared_from_this()](const Result<proto::ShardReply>& reply) {
        if (!reply) {
          return;
        }
        // Without the lease the reply is empty, and the lower bound stays 0.
        self->is_complete_ &= !reply->read_blocks().blocks().empty();
        for (const proto::Block& block : reply->read_blocks().blocks()) {
          const uint64_t index = block.block_index();
          self->lengths_.assign_value({{self->inode_id_, index}, {self->inode_id_, index + 1}},
                                      block.stored_length());
        }
      });
  next_index_ += block_count;
  return request_;
}

uint64_t StoredLengthQuery::get_stored_length(const BlockCache& blocks, const Inode& inode,
                                              uint64_t block_index) const {
  return blocks.has_stored_length(inode, block_index)
             ? blocks.get_stored_length(inode, block_index)
             : lengths_.get_value({inode_id_, block_index});
}

}  // namespace epochfs::client
