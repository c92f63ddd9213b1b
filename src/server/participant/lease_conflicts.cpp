#include "server/participant/lease_conflicts.h"

#include <algorithm>

namespace epochfs::server {
namespace {

// Whether `range` exceeds `prefix` because of leases that a recall or an erasure will remove.
bool is_fragmented(const LeaseTable& leases, const KeyRange& range, const KeyRange& prefix) {
  return prefix != range && (leases.has_ended_leases() ||
                             leases.has_conflict(lease::kNoSessionId, get_entry_keys(prefix),
                                                 proto::LEASE_MODE_EXCLUSIVE));
}

LeaseMode get_recall_limit(LeaseMode requested_mode) {
  return is_exclusive(requested_mode) ? proto::LEASE_MODE_NONE : proto::LEASE_MODE_SHARED;
}

}  // namespace

KeyRange get_entry_keys(const KeyRange& range) {
  return {std::max(range.begin, Key{range.begin.inode_id, kFirstEntryPosition}), range.end};
}

bool find_required_prefix(const LeaseTable& leases, const proto::AcquireRequest& request,
                          absl::FunctionRef<bool(const proto::Lease&, const KeyRange&)> predicate) {
  size_t segment_budget = leases.get_options().max_segment_count;
  return std::ranges::any_of(request.required(), [&](const proto::Lease& lease) {
    const KeyRange range = get_range(lease);
    return predicate(lease,
                     {range.begin, leases.consume_segments(get_entry_keys(range), segment_budget)});
  });
}

bool has_required_conflict(const LeaseTable& leases, SessionId session_id,
                           const proto::AcquireRequest& request) {
  return find_required_prefix(leases, request,
                              [&](const proto::Lease& lease, const KeyRange& prefix) {
                                const KeyRange range = get_range(lease);
                                return is_fragmented(leases, range, prefix) ||
                                       leases.has_conflict(session_id, range, lease.mode());
                              });
}

LimitsByHolder find_required_conflicts(const LeaseTable& leases, SessionId session_id,
                                       const proto::AcquireRequest& request) {
  LimitsByHolder conflicts;
  find_required_prefix(leases, request, [&](const proto::Lease& lease, const KeyRange& prefix) {
    if (const KeyRange range = get_range(lease); is_fragmented(leases, range, prefix)) {
      absl::btree_set<SessionId> holder_ids;
      leases.visit_conflicts(
          lease::kNoSessionId, get_entry_keys(prefix), proto::LEASE_MODE_EXCLUSIVE,
          [&](SessionId holder_id, const KeyRange&) { holder_ids.insert(holder_id); });
      for (const SessionId holder_id : holder_ids) {
        conflicts[holder_id].add_limit(get_entry_keys(range), proto::LEASE_MODE_NONE);
      }
      return false;
    }
    // Between two conflicts within one object, a holder has no mode above the limit. One range
    // therefore takes the same leases as any number of runs.
    std::map<SessionId, KeyRange> ranges_by_holder;
    leases.visit_conflicts(
        session_id, get_range(lease), lease.mode(), [&](SessionId holder_id, const KeyRange& run) {
          ranges_by_holder.try_emplace(holder_id, run).first->second.end = run.end;
        });
    for (const auto& [holder_id, range] : ranges_by_holder) {
      conflicts[holder_id].add_limit(range, get_recall_limit(lease.mode()));
    }
    return false;
  });
  return conflicts;
}

std::optional<LimitsByHolder> find_conflicts(const LeaseTable& leases, SessionId session_id,
                                             const RangeMap<LeaseMode>& modes) {
  LimitsByHolder conflicts;
  size_t segment_budget = leases.get_options().grant_segment_count;
  bool is_within_budget = true;
  modes.visit_runs(kAllKeys, [&](const KeyRange& range, LeaseMode mode) {
    if (!is_readable(mode) || !is_within_budget) {
      return;
    }
    is_within_budget = leases.consume_segments(range, segment_budget) == range.end;
    if (is_within_budget) {
      leases.visit_conflicts(session_id, range, mode,
                             [&](SessionId holder_id, const KeyRange& run) {
                               conflicts[holder_id].add_limit(run, get_recall_limit(mode));
                             });
    }
  });
  return is_within_budget ? std::optional(std::move(conflicts)) : std::nullopt;
}

void add_desired_downgrades(const proto::AcquireRequest& request, LimitsByHolder& conflicts) {
  for (const proto::Lease& lease : request.desired()) {
    if (is_exclusive(lease.mode())) {
      continue;
    }
    for (auto& [holder_id, limits] : conflicts) {
      bool is_status_recalled = false;
      limits.visit_limits(make_key_range(lease.begin_inode_id(), kStatusPosition),
                          [&](const KeyRange&, LeaseMode) { is_status_recalled = true; });
      if (is_status_recalled) {
        limits.add_limit(make_object_range(lease.begin_inode_id(), kStatusPosition),
                         proto::LEASE_MODE_SHARED);
      }
    }
  }
}

}  // namespace epochfs::server
