#include "client/lease/prefetch_planner.h"

#include <algorithm>

#include "client/cache/tree_walk.h"
#include "model/limits.h"

namespace epochfs {
namespace {

constexpr Duration kHistoryTimeout = std::chrono::seconds(10);
constexpr size_t kMaxHistoryCount = 16384;
// After a recall, this many misses on the object must pass without another before requests widen.
constexpr int kNarrowMissCount = 3;
// The record limit doubles with each miss in the scope.
constexpr uint64_t kBaseRecordCount = 64;
constexpr uint32_t kMaxDoublingCount = 10;
// A prefetch may fill this fraction of the metadata cache, at this cost per record.
constexpr uint64_t kCacheDivisor = 8;
constexpr uint64_t kRecordBytes = 400;
constexpr uint32_t kRecallingMissCount = 4;
constexpr uint32_t kRecallingItemCount = 3;

}  // namespace

PrefetchPlanner::Plan PrefetchPlanner::plan_request(const LeaseMiss& miss, bool may_prefetch) {
  Plan plan;
  if (miss.inode_id == 0) {
    return plan;
  }
  const int miss_count = ++get_history(miss.inode_id).miss_count;
  if (miss_count <= 0) {
    return plan;
  }
  plan.extent = miss_count > 1 || is_exclusive(miss.mode) ? Plan::Extent::kRequireEntries
                                                          : Plan::Extent::kDesireObject;
  if (may_prefetch && miss.directory_id != 0) {
    add_prefetches(miss, plan);
  }
  return plan;
}

void PrefetchPlanner::record_recall(InodeId inode_id) {
  get_history(inode_id).miss_count = -kNarrowMissCount;
}

PrefetchPlanner::ObjectHistory& PrefetchPlanner::get_history(InodeId inode_id) {
  if (histories_.size() > kMaxHistoryCount) {
    histories_.clear();
  }
  const TimePoint now = context_.runtime.get_time();
  ObjectHistory& history = histories_[inode_id];
  if (now - history.last_event_time > kHistoryTimeout) {
    history.miss_count = 0;
  }
  history.last_event_time = now;
  return history;
}

void PrefetchPlanner::add_prefetches(const LeaseMiss& miss, Plan& plan) {
  const bool is_write = is_exclusive(miss.mode);
  const MissScope scope =
      (is_write ? write_misses_ : read_misses_)
          .record_miss(miss.directory_id, miss.item, context_.runtime.get_time());
  const bool is_repeated = scope.item_count > 1;
  if (is_write && !is_repeated) {
    return;
  }
  const uint64_t record_limit = std::min<uint64_t>(
      {kBaseRecordCount << std::min(is_repeated ? scope.miss_count + 1 : 0, kMaxDoublingCount),
       kMaxGrantRecordCount, context_.get_metadata_limit_bytes() / kCacheDivisor / kRecordBytes});
  proto::Prefetch prototype;
  prototype.set_record_limit(static_cast<uint32_t>(record_limit));
  prototype.set_mode(miss.mode);
  prototype.set_is_directories_only(miss.is_adding_entry);
  prototype.set_may_recall(scope.miss_count >= kRecallingMissCount &&
                           scope.item_count >= kRecallingItemCount);

  uint64_t root_count = 0;
  const auto add_root = [&](InodeId inode_id) {
    plan.prefetches.try_emplace(get_shard_id(inode_id), prototype)
        .first->second.add_root_inode_ids(inode_id);
    return ++root_count < record_limit ? WalkAction::kSkip : WalkAction::kStop;
  };
  add_root(miss.inode_id);
  if (is_repeated) {
    walk_outward(cache_, miss.directory_id, scope.directory_id, [&](const EntryTarget& target) {
      if (target.child_id == miss.inode_id) {
        return WalkAction::kSkip;
      }
      return is_held(target, prototype) ? WalkAction::kDescend : add_root(target.child_id);
    });
  }
}

bool PrefetchPlanner::is_held(const EntryTarget& target, const proto::Prefetch& prefetch) const {
  const bool is_directory = target.child_type == proto::FILE_TYPE_DIRECTORY;
  if (!is_directory && prefetch.is_directories_only()) {
    return true;
  }
  // A large directory is granted in part, so its first entries stand for all.
  return cache_.get_weakest_mode(
             {{target.child_id, kStatusPosition},
              {target.child_id, is_directory ? kFirstEntryPosition + 1 : kStatusPosition + 1}}) >=
         prefetch.mode();
}

}  // namespace epochfs
