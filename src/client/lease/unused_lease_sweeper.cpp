#include "client/lease/unused_lease_sweeper.h"

#include <algorithm>
#include <chrono>
#include <vector>

#include "base/probe.h"

namespace epochfs::client {
namespace {

constexpr Duration kStepInterval = std::chrono::milliseconds(250);
// For a lease that no edge-backed mutation has used.
constexpr Duration kUnusedTimeout = std::chrono::seconds(1);
// For a lease on an object that the session has changed, unless it has resumed such changes.
constexpr Duration kChangeTimeout = std::chrono::seconds(2);
// A step ends once it has visited this many objects and leases.
constexpr uint64_t kStepVisitCount = 4096;

}  // namespace

UnusedLeaseSweeper::UnusedLeaseSweeper(SessionContext& context, const EpochPipeline& pipeline,
                                       ObjectCache& cache, const LeaseAcquirer& acquirer,
                                       const InodeAllocator& allocator,
                                       LeaseRelinquisher& relinquisher, ActivityTracker& activity,
                                       std::function<bool(InodeId)> is_needed)
    : context_(context),
      pipeline_(pipeline),
      cache_(cache),
      acquirer_(acquirer),
      allocator_(allocator),
      relinquisher_(relinquisher),
      activity_(activity),
      is_needed_(std::move(is_needed)),
      full_pass_time_(context.runtime.get_time()) {
  step_timer_.start_periodic(kStepInterval, [this] {
    accepted_sequences_.push_back(pipeline_.get_accepted_sequence());
    if (kStepInterval * (std::ssize(accepted_sequences_) - 1) >=
        context_.options.exclusive_idle_timeout) {
      idle_sequence_ = accepted_sequences_.front();
      accepted_sequences_.pop_front();
    }
    lower_evicted_leases();
    if (acquirer_.has_mutation_request()) {
      record_demand(context_.runtime.get_time());
    }
    if (pipeline_.has_edges() && unanswered_request_count_ == 0) {
      run_step();
    }
    absl::erase_if(pin_expiry_times_, [now = context_.runtime.get_time()](const auto& pin) {
      return pin.second <= now;
    });
    cache_.advance_pin_generation();  // The next mutations report the use of their pins.
  });
}

void UnusedLeaseSweeper::record_pin_use(const Inode& directory, bool is_pending, TimePoint now) {
  if (directory.creation_sequence == 0 ||
      cache_.get_mode({directory.inode_id, kAccessPosition}) != proto::LEASE_MODE_EDGE_BACKED) {
    const TimePoint time = now +
                           (is_pending ? kUnusedTimeout : context_.options.exclusive_idle_timeout) +
                           kStepInterval;
    TimePoint& expiry_time = pin_expiry_times_.try_emplace(directory.inode_id, time).first->second;
    expiry_time = std::max(expiry_time, time);
  }
}

void UnusedLeaseSweeper::record_shared_directory(InodeId directory_id, TimePoint now) {
  pin_expiry_times_[directory_id] = now + kUnusedTimeout;
}

// The servers still record these leases, and no pass finds them.
void UnusedLeaseSweeper::lower_evicted_leases() {
  RangeMap<bool> keys;
  cache_.take_evicted_leases().visit_runs(kAllKeys, [&](const KeyRange& range, LeaseMode mode) {
    if (mode != proto::LEASE_MODE_NONE && pipeline_.has_edges()) {
      cache_.get_leases().visit_runs(range, [&](const KeyRange& run, LeaseMode current_mode) {
        keys.assign_value(run, current_mode < proto::LEASE_MODE_PINNED);
      });
    }
  });
  if (keys.get_boundary_count() == 0) {
    return;
  }
  for (const KeyRange& range : allocator_.get_own_ranges()) {
    keys.assign_value(range, false);
  }
  relinquisher_.lower_to_shared(keys, [] {});
}

void UnusedLeaseSweeper::run_step() {
  const TimePoint now = context_.runtime.get_time();
  // LeaseRelinquisher lowers all leases of an idle session at once.
  if (idle_sequence_ == pipeline_.get_accepted_sequence() &&
      now - demand_time_ >= context_.options.exclusive_idle_timeout) {
    full_pass_time_ = now;
    return;
  }
  const std::deque<KeyRange>& own_ranges = allocator_.get_own_ranges();
  UnusedLeases unused;
  for (uint64_t visit_count = 0; visit_count < kStepVisitCount && next_key_ < kAllKeys.end;
       ++visit_count) {
    const auto [run, mode] = cache_.get_leases().get_run(next_key_);
    KeyRange range{next_key_, run.end};
    bool is_candidate = mode >= proto::LEASE_MODE_PINNED;
    if (const auto own = std::ranges::upper_bound(own_ranges, next_key_, {}, &KeyRange::end);
        mode == proto::LEASE_MODE_EDGE_BACKED && own != own_ranges.end()) {
      is_candidate = !own->contains(next_key_);
      range.end = std::min(range.end, is_candidate ? own->begin : own->end);
    }
    if (is_candidate) {
      range.end = std::min(range.end, Key{range.begin.inode_id + kStepVisitCount, 0});
      // A deleted object leaves the cache after its commit, but another session may have it open.
      const bool lowers_uncached_keys = mode == proto::LEASE_MODE_EDGE_BACKED &&
                                        (ignores_demand_ || now - demand_time_ >= kUnusedTimeout);
      Key uncached_begin = range.begin;
      const auto add_uncached_keys = [&](Key end) {
        if (lowers_uncached_keys && uncached_begin < end) {
          unused.keys.assign_value({uncached_begin, end}, true);
        }
      };
      cache_.visit_inodes(range, [&](const Inode& inode) {
        ++visit_count;
        add_uncached_keys(make_object_range(inode.inode_id).begin);
        uncached_begin = make_object_range(inode.inode_id).end;
        // A mutation that waits for one lease must keep the others that it has acquired.
        // The kernel would have to drop the pages of a mapped file, even if it only reads them.
        if (!is_needed_(inode.inode_id) && inode.page_reservation == nullptr) {
          add_unused_keys(inode, range, now, unused);
        }
      });
      add_uncached_keys(range.end);
    }
    next_key_ = range.end;
  }
  if (next_key_ >= kAllKeys.end) {
    next_key_ = {};
    if (ignores_demand_ || now - demand_time_ >= kUnusedTimeout) {
      full_pass_time_ = now;
    }
    ignores_demand_ = now - full_pass_time_ >= context_.options.exclusive_idle_timeout;
  }
  // No reader has to recall these files any more, which would have shown that the work is finished.
  for (const InodeId inode_id : unused.changed_file_ids) {
    activity_.record_release(inode_id, proto::LEASE_MODE_SHARED);
  }
  unanswered_request_count_ = relinquisher_.lower_to_shared(
      unused.keys, [this] { --unanswered_request_count_; }, unused.pinned_ids);
}

bool UnusedLeaseSweeper::update_change_history(const Inode& inode) {
  constexpr size_t kStepCount = kChangeTimeout / kStepInterval;

  const Sequence sequence = inode.last_change_sequence;
  if (sequence <= idle_sequence_) {
    return false;
  }
  if (const ChangeHistory* history = change_histories_.find_value(inode.inode_id);
      history != nullptr && history->sequence > idle_sequence_ &&
      (history->is_resumed || history->sequence != sequence)) {
    change_histories_.get_or_add_value(inode.inode_id) = {sequence, /*is_resumed=*/true};
    return true;
  }
  if (accepted_sequences_.size() <= kStepCount ||
      sequence > accepted_sequences_[accepted_sequences_.size() - 1 - kStepCount]) {
    return true;
  }
  change_histories_.get_or_add_value(inode.inode_id) = {sequence, /*is_resumed=*/false};
  return false;
}

void UnusedLeaseSweeper::add_unused_keys(const Inode& inode, const KeyRange& run, TimePoint now,
                                         UnusedLeases& unused) {
  const auto add_range = [&](const KeyRange& range) {
    if (range.overlaps(run)) {
      PROBE("client.unused_lease_swept");
      unused.keys.assign_value({std::max(range.begin, run.begin), std::min(range.end, run.end)},
                               true);
    }
  };
  const bool may_be_needed = !ignores_demand_ && now - demand_time_ < kUnusedTimeout;
  const bool is_edge_backed = cache_.get_mode(run.begin) == proto::LEASE_MODE_EDGE_BACKED;
  if (inode.last_change_sequence == 0 ? may_be_needed
                                      : is_edge_backed && update_change_history(inode)) {
    return;
  }
  if (is_edge_backed) {
    if (!inode.is_directory() && inode.last_change_sequence != 0) {
      unused.changed_file_ids.push_back(inode.inode_id);
    }
    add_range(make_object_range(inode.inode_id,
                                inode.is_directory() ? kStatusPosition : kAccessPosition));
  }
  if (inode.is_directory() && !pin_expiry_times_.contains(inode.inode_id)) {
    add_range(make_key_range(inode.inode_id, kAccessPosition));
  } else if (inode.is_directory() && is_edge_backed &&
             run.contains(Key{inode.inode_id, kAccessPosition})) {
    PROBE("client.ancestor_lowered_to_pin");
    unused.pinned_ids.push_back(inode.inode_id);
  }
}

}  // namespace epochfs::client
