#include "client/lease/shared_object_sweeper.h"

#include <algorithm>
#include <chrono>

#include "base/probe.h"

namespace epochfs::client {
namespace {

constexpr Duration kStepInterval = std::chrono::milliseconds(250);
// A step ends once it has visited this many objects and leases.
constexpr uint64_t kStepVisitCount = 4096;

}  // namespace

void SharedObjectSweeper::schedule_step() {
  if (!step_timer_.is_pending() && sharing_.has_scattered_conflicts(context_.runtime.get_time())) {
    step_timer_.start_once(kStepInterval, [this] {
      if (unanswered_request_count_ == 0) {
        run_step();
      }
      schedule_step();
    });
  }
}

void SharedObjectSweeper::run_step() {
  const TimePoint now = context_.runtime.get_time();
  RangeMap<bool> lowered_keys;
  for (const KeyRange& range : acquirer_.take_ignored_ranges()) {
    cache_.get_leases().visit_runs(range, [&](const KeyRange& run, LeaseMode mode) {
      if (mode != proto::LEASE_MODE_EDGE_BACKED) {
        PROBE("client.ignored_grant_swept");
        lowered_keys.assign_value(run, true);
      }
    });
  }
  for (uint64_t visit_count = 0; visit_count < kStepVisitCount && next_key_ < kAllKeys.end;
       ++visit_count) {
    const auto [run, mode] = cache_.get_leases().get_run(next_key_);
    KeyRange range{next_key_, run.end};
    if (mode == proto::LEASE_MODE_EDGE_BACKED) {
      range.end = std::min(range.end, Key{range.begin.inode_id + kStepVisitCount, 0});
      cache_.visit_inodes(range, [&](const Inode& inode) {
        ++visit_count;
        if (sharing_.is_shared(inode.inode_id, now) && is_idle(inode)) {
          PROBE("client.shared_object_swept");
          const KeyRange object = make_object_range(inode.inode_id);
          lowered_keys.assign_value(
              {std::max(object.begin, range.begin), std::min(object.end, range.end)}, true);
        }
      });
    }
    next_key_ = range.end;
  }
  if (next_key_ >= kAllKeys.end) {
    next_key_ = {};
  }
  unanswered_request_count_ =
      relinquisher_.lower_to_shared(lowered_keys, [this] { --unanswered_request_count_; });
}

bool SharedObjectSweeper::is_idle(const Inode& inode) const {
  return inode.last_change_sequence <= pipeline_.get_committed_sequence() &&
         !inode.page_reservation &&
         (upper_cache_ == nullptr || !upper_cache_->is_file_open(inode.inode_id));
}

}  // namespace epochfs::client
