#include "client/prefetch/prefetch_planner.h"

namespace epochfs::client {
namespace {

constexpr Duration kHistoryTimeout = std::chrono::seconds(10);
// After a recall, this many misses on the object must pass without another before requests widen.
constexpr int kNarrowMissCount = 3;
// A read also asks for this many records beneath the missing object, which shortens a path walk.
constexpr uint32_t kNearbyRecordCount = 64;

}  // namespace

PrefetchPlanner::Plan PrefetchPlanner::plan_request(const LeaseMiss& miss) {
  Plan plan;
  if (miss.inode_id == 0) {
    return plan;
  }
  ObjectHistory& history = record_event(miss.inode_id);
  const Inode* inode = cache_.find_inode(miss.inode_id);
  if (++history.miss_count <= 0 || (inode != nullptr && inode->is_oversized())) {
    return plan;
  }
  plan.extent = history.miss_count > 1 || is_exclusive(miss.mode) ? Plan::Extent::kRequireEntries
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
  record_event(inode_id).miss_count = -kNarrowMissCount;
}

PrefetchPlanner::ObjectHistory& PrefetchPlanner::record_event(InodeId inode_id) {
  const TimePoint now = context_.runtime.get_time();
  ObjectHistory& history = histories_.get_or_add_value(inode_id);
  if (now - history.last_event_time > kHistoryTimeout) {
    history.miss_count = 0;
  }
  history.last_event_time = now;
  return history;
}

}  // namespace epochfs::client
