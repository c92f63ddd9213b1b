#include "client/lease/inode_allocator.h"

#include <algorithm>

#include "base/probe.h"

namespace epochfs::client {
namespace {

constexpr uint32_t kRangeIdCount = 1U << 18U;
constexpr uint64_t kMinRunIdCount = 16;
constexpr uint64_t kRunGrowthFactor = 4;
// A prefetch recalls gaps of up to this length, so an unused remainder does not split its lease.
constexpr uint64_t kMaxRunIdCount = 256;
constexpr size_t kMaxRunCount = 4096;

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

// A recall or an eviction can take the lease on unused ids.
bool InodeAllocator::is_usable(InodeId inode_id) const {
  return get_shard_id(inode_id) == shard_id_ &&
         cache_.get_weakest_mode(make_object_range(inode_id)) == proto::LEASE_MODE_EDGE_BACKED;
}

InodeAllocator::IdRun* InodeAllocator::find_reserved_run(InodeId parent_id, proto::FileType type) {
  const auto element = runs_.find(parent_id);
  if (type == proto::FILE_TYPE_DIRECTORY || element == runs_.end()) {
    return nullptr;
  }
  IdRun& run = element->second;
  return run.next_id < run.end_id && is_usable(run.next_id) ? &run : nullptr;
}

std::optional<InodeId> InodeAllocator::peek_id(InodeId parent_id, proto::FileType type) {
  if (const IdRun* run = find_reserved_run(parent_id, type)) {
    return run->next_id;
  }
  while (const auto ranges = find_creation_ranges()) {
    const InodeId inode_id = ranges.front().begin.inode_id;
    if (!ranges.front().is_empty() && is_usable(inode_id)) {
      return inode_id;
    }
    ranges_.erase(ranges.begin());
  }
  return std::nullopt;
}

void InodeAllocator::consume_id(InodeId parent_id, proto::FileType type) {
  if (IdRun* run = find_reserved_run(parent_id, type)) {
    PROBE("client.reserved_id_used");
    ++run->next_id;
    return;
  }
  if (runs_.size() >= kMaxRunCount) {
    runs_.clear();
  }
  IdRun& run = runs_[parent_id];
  if (type == proto::FILE_TYPE_DIRECTORY) {
    take_fresh_ids(1);
    if (run.id_count == 0) {
      run = {};  // Creations beneath the subdirectory do not count as interleaved.
    }
    return;
  }
  const bool is_interleaved =
      run.end_id != 0 && run.end_id != find_creation_ranges().front().begin.inode_id;
  const uint64_t id_count =
      is_interleaved ? std::clamp(kRunGrowthFactor * run.id_count, kMinRunIdCount, kMaxRunIdCount)
                     : 0;
  run = take_fresh_ids(std::max<uint64_t>(id_count, 1));
  run.id_count = id_count;
  ++run.next_id;
}

InodeAllocator::IdRun InodeAllocator::take_fresh_ids(uint64_t max_count) {
  const auto ranges = find_creation_ranges();
  KeyRange& range = ranges.front();
  const IdRun run{range.begin.inode_id,
                  std::min(range.begin.inode_id + max_count, range.end.inode_id)};
  range.begin.inode_id = run.end_id;
  if (ranges.size() == 1 && range.end.inode_id - range.begin.inode_id < kRangeIdCount / 2) {
    request_ids();
  }
  return run;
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
