#include "client/lease/inode_allocator.h"

#include <algorithm>

#include "base/probe.h"

namespace epochfs::client {
namespace {

constexpr uint32_t kRangeIdCount = 1U << 18U;

void insert_range(std::deque<KeyRange>& ranges, const KeyRange& range) {
  ranges.insert(std::ranges::upper_bound(ranges, range.begin, {}, &KeyRange::begin), range);
}

}  // namespace

void InodeAllocator::select_creation_shard(absl::Span<const ShardId> shard_ids) {
  const ShardId home_shard_id = get_shard_id(context_.session_id);
  if (std::ranges::count(shard_ids, home_shard_id) != 0) {
    shard_id_ = home_shard_id;
  } else if (!shard_ids.empty() && std::ranges::count(shard_ids, shard_id_) == 0) {
    PROBE("client.creation_shard_changed");
    shard_id_ = shard_ids[context_.runtime.generate_random_number() % shard_ids.size()];
  }
}

std::ranges::subrange<std::deque<KeyRange>::iterator> InodeAllocator::find_creation_ranges() {
  return std::ranges::equal_range(ranges_, shard_id_, {}, [](const KeyRange& range) {
    return get_shard_id(range.begin.inode_id);
  });
}

std::optional<InodeId> InodeAllocator::peek_id() {
  while (const auto ranges = find_creation_ranges()) {
    // A recall or an eviction can take the lease on unused ids.
    const InodeId inode_id = ranges.front().begin.inode_id;
    if (!ranges.front().is_empty() &&
        cache_.get_weakest_mode(make_object_range(inode_id)) == proto::LEASE_MODE_EDGE_BACKED) {
      return inode_id;
    }
    ranges_.erase(ranges.begin());
  }
  return std::nullopt;
}

void InodeAllocator::consume_id() {
  const auto ranges = find_creation_ranges();
  KeyRange& range = ranges.front();
  ++range.begin.inode_id;
  if (ranges.size() == 1 && range.end.inode_id - range.begin.inode_id < kRangeIdCount / 2) {
    request_ids();
  }
}

bool InodeAllocator::is_own_id(InodeId inode_id) const {
  const Key key{inode_id, kAccessPosition};
  const auto range = std::ranges::upper_bound(own_ranges_, key, {}, &KeyRange::end);
  return range != own_ranges_.end() && range->contains(key);
}

SharedOutcome InodeAllocator::request_ids() {
  SharedOutcome& request = requests_[shard_id_];
  if (!request || request->is_finished()) {
    request = acquirer_.acquire_fresh_ids(
        shard_id_, kRangeIdCount, [this](const proto::AcquireReply& reply) {
          const InodeId first_id = reply.first_fresh_inode_id();
          const KeyRange range{{first_id, 0}, {first_id + reply.fresh_inode_count(), 0}};
          insert_range(ranges_, range);
          insert_range(own_ranges_, range);
        });
  }
  return request;
}

}  // namespace epochfs::client
