#include "client/lease/lease_relinquisher.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <utility>

namespace epochfs::client {
namespace {

constexpr Duration kReleaseDelay = std::chrono::milliseconds(20);
constexpr Duration kSharedDirectoryIdleTimeout = std::chrono::milliseconds(500);
constexpr int kIdleChecksPerTimeout = 4;
// Objects that the session created, and that nobody else has asked for, stay exclusive this many
// times longer. An incremental build would otherwise begin with dozens of round trips.
constexpr int64_t kOwnObjectTimeoutFactor = 10;
constexpr size_t kMinSearchedBoundaryCount = 1024;
// A range without cached objects is relinquished if it contains this many separate leases.
constexpr size_t kMinVacantLeaseCount = 8;

struct VacantRange {
  KeyRange range;
  size_t lease_count = 0;
};

// Returns ranges that start and end with a lease, lie on one shard, and contain neither a cached
// object nor a leased part of `fresh_ranges`.
std::vector<VacantRange> find_vacant_ranges(const ObjectCache& cache,
                                            const std::deque<KeyRange>& fresh_ranges) {
  std::vector<VacantRange> ranges;
  const auto search_gap = [&](const KeyRange& gap) {
    bool is_extending = false;
    cache.get_leases().visit_runs(gap, [&](const KeyRange& run, LeaseMode mode) {
      if (!is_readable(mode)) {
        return;
      }
      if (std::ranges::any_of(fresh_ranges,
                              [&](const KeyRange& fresh) { return fresh.overlaps(run); })) {
        is_extending = false;
        return;
      }
      if (!std::exchange(is_extending, true) ||
          get_shard_id(ranges.back().range.begin.inode_id) != get_shard_id(run.begin.inode_id)) {
        ranges.push_back({.range = run});
      }
      ranges.back().range.end = run.end;
      ++ranges.back().lease_count;
    });
  };
  Key gap_begin = kAllKeys.begin;
  cache.visit_inode_ids(kAllKeys, [&](InodeId inode_id) {
    const KeyRange object = make_object_range(inode_id);
    search_gap({std::exchange(gap_begin, object.end), object.begin});
  });
  search_gap({gap_begin, kAllKeys.end});
  return ranges;
}

}  // namespace

LeaseRelinquisher::LeaseRelinquisher(SessionContext& context, ShardRequester& requester,
                                     EpochPipeline& pipeline,
                                     const PendingMutations& pending_mutations, ObjectCache& cache,
                                     const LeaseAcquirer& acquirer, const InodeAllocator& allocator,
                                     const ReferenceTable& references)
    : context_(context),
      requester_(requester),
      pipeline_(pipeline),
      pending_mutations_(pending_mutations),
      cache_(cache),
      acquirer_(acquirer),
      allocator_(allocator),
      references_(references),
      release_timer_(context.runtime),
      idle_timer_(context.runtime) {
  idle_timer_.start_periodic(context.options.exclusive_idle_timeout / kIdleChecksPerTimeout,
                             [this] {
                               relinquish_vacant_ranges();
                               downgrade_idle_leases();
                             });
}

std::vector<InodeId> LeaseRelinquisher::retain_references(const KeyRange& range) {
  std::vector<InodeId> inode_ids;
  for (auto reference = references_.lower_bound(range.begin.inode_id);
       reference != references_.end() && Key{reference->first, kAccessPosition} < range.end;
       ++reference) {
    if (range.contains(Key{reference->first, kAccessPosition})) {
      inode_ids.push_back(reference->first);
      retained_ids_.insert(reference->first);
    }
  }
  return inode_ids;
}

void LeaseRelinquisher::release_object(InodeId inode_id) {
  reported_orphan_ids_.erase(inode_id);
  const bool was_retained = retained_ids_.erase(inode_id) > 0;
  Inode* inode = cache_.find_inode(inode_id);
  const bool is_orphan = inode != nullptr && inode->is_orphan();
  const LeaseMode status_mode = cache_.get_mode({inode_id, kStatusPosition});
  if (is_orphan && is_exclusive(status_mode)) {
    pipeline_
        .begin_bookkeeping(survives_expiry(status_mode) &&
                           !pending_mutations_.is_blocked(make_object_range(inode_id)))
        .record_destruction(*inode);
    pipeline_.end_mutation();
  } else if (is_orphan || (was_retained && (inode == nullptr || !inode->has_access))) {
    schedule_release(inode_id);
  }
}

void LeaseRelinquisher::handle_orphan_report(InodeId inode_id) {
  // An exclusive lease may have arrived after the last reference was dropped. No epoch then
  // destroys the object.
  if (!references_.contains(inode_id)) {
    schedule_release(inode_id);
  } else {
    reported_orphan_ids_.insert(inode_id);
  }
}

void LeaseRelinquisher::schedule_release(InodeId inode_id) {
  released_ids_.insert(inode_id);
  if (!release_timer_.is_pending()) {
    release_timer_.start_once(kReleaseDelay, [this] { relinquish_released_objects(); });
  }
}

void LeaseRelinquisher::record_shared_directory_change(InodeId directory_id) {
  shared_directories_[directory_id] = true;
  if (!shared_directory_timer_.is_pending()) {
    shared_directory_timer_.start_once(kSharedDirectoryIdleTimeout,
                                       [this] { downgrade_shared_directories(); });
  }
}

void LeaseRelinquisher::downgrade_shared_directories() {
  std::vector<proto::Lease> limits;
  for (const auto& [directory_id, has_changed] : std::exchange(shared_directories_, {})) {
    if (has_changed) {
      record_shared_directory_change(directory_id);
      shared_directories_[directory_id] = false;
    } else if (cache_.get_mode({directory_id, kStatusPosition}) == proto::LEASE_MODE_EXCLUSIVE) {
      limits.push_back(
          make_lease(make_object_range(directory_id, kStatusPosition), proto::LEASE_MODE_SHARED));
    }
  }
  send_limits(limits);
}

void LeaseRelinquisher::relinquish_released_objects() {
  std::vector<proto::Lease> limits;
  for (const InodeId inode_id : std::exchange(released_ids_, {})) {
    const Inode* inode = cache_.find_inode(inode_id);
    if (inode == nullptr || !inode->has_access || inode->is_orphan()) {
      limits.push_back(make_lease(make_object_range(inode_id), proto::LEASE_MODE_NONE));
    }
  }
  send_limits(limits);
}

// A deleted object leaves its lease behind, here and on the shard. Eviction does not find it.
void LeaseRelinquisher::relinquish_vacant_ranges() {
  const size_t boundary_count = cache_.get_leases().get_boundary_count();
  if (boundary_count < std::max(kMinSearchedBoundaryCount, 2 * retained_boundary_count_)) {
    return;
  }
  retained_boundary_count_ = boundary_count;
  std::vector<proto::Lease> limits;
  for (const auto& [range, lease_count] :
       find_vacant_ranges(cache_, allocator_.get_fresh_ranges())) {
    if (lease_count >= kMinVacantLeaseCount) {
      limits.push_back(make_lease(range, proto::LEASE_MODE_NONE));
      retained_boundary_count_ -= std::min(retained_boundary_count_, 2 * lease_count);
    }
  }
  send_limits(limits);
}

void LeaseRelinquisher::downgrade_idle_leases() {
  if (std::exchange(last_seen_sequence_, pipeline_.get_last_user_sequence()) !=
      pipeline_.get_last_user_sequence()) {
    idle_check_count_ = 0;
  }
  // A mutation that waits for one lease would lose the others that it has acquired. Requests that
  // were repeated during an outage would each start a recall of the whole shard.
  if (++idle_check_count_ <= kIdleChecksPerTimeout || unanswered_downgrade_count_ != 0 ||
      acquirer_.has_mutation_request()) {
    return;
  }
  const std::deque<KeyRange>& kept_ranges =
      idle_check_count_ <= kIdleChecksPerTimeout * kOwnObjectTimeoutFactor
          ? allocator_.get_own_ranges()
          : allocator_.get_fresh_ranges();
  RangeMap<bool> idle_keys;
  cache_.get_leases().visit_runs(kAllKeys, [&](const KeyRange& range, LeaseMode mode) {
    if (mode > proto::LEASE_MODE_SHARED) {
      idle_keys.assign_value(range, true);
    }
  });
  const auto remove_kept_ranges = [&] {
    // The kernel would have to drop the pages of a mapped file, even if it only reads them.
    for (const auto& [inode_id, reservation] : cache_.get_page_reservations()) {
      idle_keys.assign_value(make_object_range(inode_id), false);
    }
    for (const KeyRange& range : kept_ranges) {
      idle_keys.assign_value(range, false);
    }
  };
  remove_kept_ranges();
  // Name whole shards, because the servers may know of leases that the cache has evicted.
  absl::btree_set<ShardId> shard_ids;
  idle_keys.visit_runs(kAllKeys, [&](const KeyRange& range, bool is_idle) {
    if (is_idle) {
      shard_ids.insert(get_shard_id(range.begin.inode_id));
    }
  });
  for (const ShardId shard_id : shard_ids) {
    idle_keys.assign_value({{make_id(shard_id, 0), 0}, {make_id(shard_id + 1, 0) - 1, 0}}, true);
  }
  remove_kept_ranges();
  unanswered_downgrade_count_ =
      lower_to_shared(idle_keys, [this] { --unanswered_downgrade_count_; });
}

size_t LeaseRelinquisher::lower_to_shared(const RangeMap<bool>& keys, const Task& on_reply,
                                          std::span<const InodeId> pinned_ids) {
  std::vector<proto::Lease> limits;
  for (const InodeId inode_id : pinned_ids) {
    limits.push_back(
        make_lease(make_key_range(inode_id, kAccessPosition), proto::LEASE_MODE_PINNED));
  }
  keys.visit_runs(kAllKeys, [&](const KeyRange& range, bool is_lowered) {
    if (is_lowered) {
      limits.push_back(make_lease(range, proto::LEASE_MODE_SHARED));
    }
  });
  return send_limits(limits, on_reply);
}

size_t LeaseRelinquisher::send_limits(const std::vector<proto::Lease>& limits,
                                      const Task& on_reply) {
  absl::btree_map<ShardId, proto::ShardRequest> requests;
  for (const proto::Lease& limit : limits) {
    *requests[get_shard_id(limit.begin_inode_id())].mutable_relinquish()->add_limits() = limit;
  }
  for (auto& [shard_id, request] : requests) {
    requester_.send_request(std::move(request), {.shard_id = shard_id},
                            [on_reply](const Result<proto::ShardReply>&) { on_reply(); });
  }
  return requests.size();
}

}  // namespace epochfs::client
