#include "server/participant/lease_conflicts.h"

namespace epochfs::server {
namespace {

LeaseMode get_recall_limit(LeaseMode requested_mode) {
  return is_exclusive(requested_mode) ? proto::LEASE_MODE_NONE : proto::LEASE_MODE_SHARED;
}

}  // namespace

LimitsByHolder find_required_conflicts(const LeaseTable& leases, SessionId session_id,
                                       const proto::AcquireRequest& request) {
  LimitsByHolder conflicts;
  for (const proto::Lease& lease : request.required()) {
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
  }
  return conflicts;
}

std::optional<LimitsByHolder> find_conflicts(const LeaseTable& leases, SessionId session_id,
                                             const RangeMap<LeaseMode>& modes) {
  LimitsByHolder conflicts;
  size_t segment_budget = leases.get_grant_segment_count();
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
