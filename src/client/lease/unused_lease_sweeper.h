#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <deque>
#include <functional>
#include <vector>

#include "client/lease/lease_relinquisher.h"
#include "client/prefetch/activity_tracker.h"
#include "client/prefetch/history.h"

namespace epochfs::client {

// Lowers the pinned and edge-backed leases that protect no recent change, because they would block
// other offices during a cut of this one. Objects that the session has created keep their edge
// backing.
class UnusedLeaseSweeper {
 public:
  UnusedLeaseSweeper(SessionContext& context, const EpochPipeline& pipeline, ObjectCache& cache,
                     const LeaseAcquirer& acquirer, const InodeAllocator& allocator,
                     LeaseRelinquisher& relinquisher, ActivityTracker& activity,
                     std::function<bool(InodeId)> is_needed);

  // Reports that a mutation lacks a lease, or changes another session's object for the first time.
  // While that continues, the leases that a prefetch has obtained for changes stay, except in
  // one pass per `exclusive_idle_timeout`.
  void record_demand(TimePoint now) { demand_time_ = now; }
  // Reports a mutation beneath the directory. A pending one needs the pin only during its call.
  void record_pin_use(const Inode& directory, bool is_pending, TimePoint now);
  // Reports a pending change to a directory without subdirectories, which therefore has no private
  // work beneath it.
  void record_shared_directory(InodeId directory_id, TimePoint now);

 private:
  // Of a changed object whose lease was lowered.
  struct ChangeHistory {
    Sequence sequence = 0;    // Of its last change that a step has seen.
    bool is_resumed = false;  // It was changed again within `exclusive_idle_timeout`.
  };

  // What one step lowers.
  struct UnusedLeases {
    RangeMap<bool> keys;                    // To shared mode.
    std::vector<InodeId> pinned_ids;        // Their access keys, to pins.
    std::vector<InodeId> changed_file_ids;  // Those in `keys` that the session has changed.
  };

  void run_step();
  // Returns whether the session is still changing the object.
  bool update_change_history(const Inode& inode);
  void lower_evicted_leases();
  void add_unused_keys(const Inode& inode, const KeyRange& run, TimePoint now,
                       UnusedLeases& unused);

  SessionContext& context_;
  const EpochPipeline& pipeline_;
  ObjectCache& cache_;
  const LeaseAcquirer& acquirer_;
  const InodeAllocator& allocator_;
  LeaseRelinquisher& relinquisher_;
  ActivityTracker& activity_;
  std::function<bool(InodeId)> is_needed_;  // By a waiting operation.
  TimePoint demand_time_;
  bool ignores_demand_ = false;  // In the current pass.
  TimePoint full_pass_time_;     // The end of the latest pass that ignored the demand, or had none.
  absl::flat_hash_map<InodeId, TimePoint> pin_expiry_times_;
  std::deque<Sequence> accepted_sequences_;  // At each step within `exclusive_idle_timeout`.
  Sequence idle_sequence_ = 0;               // The mutations up to here are older than that.
  HistoryMap<InodeId, ChangeHistory> change_histories_{context_.options};
  Key next_key_;
  size_t unanswered_request_count_ = 0;
  Timer step_timer_{context_.runtime};
};

}  // namespace epochfs::client
