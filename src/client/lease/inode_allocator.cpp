#include "client/lease/inode_allocator.h"

#include <algorithm>

namespace epochfs::client {
namespace {

constexpr uint32_t kRangeIdCount = 1U << 18U;

}  // namespace

std::optional<InodeId> InodeAllocator::peek_id() {
  // A recall or an eviction can take the lease on unused ids.
  while (!ranges_.empty() &&
         (ranges_.front().is_empty() ||
          cache_.get_weakest_mode(make_object_range(ranges_.front().begin.inode_id)) !=
              proto::LEASE_MODE_EDGE_BACKED)) {
    ranges_.pop_front();
  }
  return ranges_.empty() ? std::nullopt : std::optional(ranges_.front().begin.inode_id);
}

void InodeAllocator::consume_id() {
  KeyRange& range = ranges_.front();
  ++range.begin.inode_id;
  if (ranges_.size() == 1 && range.end.inode_id - range.begin.inode_id < kRangeIdCount / 2) {
    request_ids();
  }
}

bool InodeAllocator::is_own_id(InodeId inode_id) const {
  // The shard allocates ranges in ascending order.
  const Key key{inode_id, kAccessPosition};
  const auto range = std::ranges::upper_bound(own_ranges_, key, {}, &KeyRange::end);
  return range != own_ranges_.end() && range->contains(key);
}

SharedOutcome InodeAllocator::request_ids() {
  if (!request_ || request_->is_finished) {
    request_ = acquirer_.acquire_fresh_ids(
        get_shard_id(context_.session_id), kRangeIdCount, [this](const proto::AcquireReply& reply) {
          const InodeId first_id = reply.first_fresh_inode_id();
          ranges_.push_back({{first_id, 0}, {first_id + reply.fresh_inode_count(), 0}});
          own_ranges_.push_back(ranges_.back());
        });
  }
  return request_;
}

}  // namespace epochfs::client
