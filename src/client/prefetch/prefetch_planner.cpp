#include "client/prefetch/prefetch_planner.h"

#include <utility>

namespace epochfs::client {
namespace {

constexpr Duration kHistoryTimeout = std::chrono::seconds(10);
// After a recall, this many misses on the object must pass without another before requests widen.
constexpr int64_t kNarrowMissCount = 3;
// A read also asks for this many records beneath the missing object, which shortens a path walk.
constexpr uint32_t kNearbyRecordCount = 64;
constexpr uint64_t kEntriesPerRoundTrip = 16384;

}  // namespace

PrefetchPlanner::Plan PrefetchPlanner::plan_request(const LeaseMiss& miss) {
  Plan plan;
  if (miss.inode_id == 0) {
    return plan;
  }
  ObjectHistory& history = histories_.get_or_add_value(miss.inode_id);
  if (history.misses.has_expired(context_.runtime.get_time(), kHistoryTimeout)) {
    history = {};
  }
  const int64_t miss_count = history.misses.record_miss(context_, kHistoryTimeout) -
                             (history.was_recalled ? 1 + kNarrowMissCount : 0);
  const Inode* inode = cache_.find_inode(miss.inode_id);
  if (miss_count <= 0 || (inode != nullptr && inode->is_oversized())) {
    return plan;
  }
  // Lookups fetch all entries once they have waited about as long as that takes.
  const uint64_t entry_count = inode == nullptr ? 0 : inode->status.entry_count();
  plan.extent = std::cmp_greater(miss_count, 1 + (entry_count / kEntriesPerRoundTrip)) ||
                        is_exclusive(miss.mode)
                    ? Plan::Extent::kRequireEntries
                    : Plan::Extent::kDesireObject;
  if (miss.directory_id == 0) {
    return plan;
  }
  prefetcher_.record_miss(miss);
  if (!is_exclusive(miss.mode)) {
    proto::Prefetch& prefetch = plan.prefetch.emplace();
    prefetch.add_root_inode_ids(miss.inode_id);
    prefetch.set_record_limit(kNearbyRecordCount);
    prefetch.set_mode(miss.mode);
  }
  return plan;
}

void PrefetchPlanner::record_recall(InodeId inode_id) {
  ObjectHistory& history = histories_.get_or_add_value(inode_id) = {.was_recalled = true};
  history.misses.record_miss(context_, kHistoryTimeout);
}

}  // namespace epochfs::client
