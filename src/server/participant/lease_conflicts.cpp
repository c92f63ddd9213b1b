#include "server/participant/lease_conflicts.h"

namespace epochfs::server {
namespace {

void collect_conflicts(const LeaseTable& leases, SessionId session_id, const KeyRange& range,
                       LeaseMode mode, LimitsByHolder& conflicts) {
  const LeaseMode limit = is_exclusive(mode) ? proto::LEASE_MODE_NONE : proto::LEASE_MODE_SHARED;
  leases.visit_conflicts(session_id, range, mode, [&](SessionId holder_id, const KeyRange& run) {
    conflicts[holder_id].add_limit(run, limit);
  });
}

}  // namespace

LimitsByHolder find_required_conflicts(const LeaseTable& leases, SessionId session_id,
                                       const proto::AcquireRequest& request) {
  LimitsByHolder conflicts;
  for (const proto::Lease& lease : request.required()) {
    collect_conflicts(leases, session_id, get_range(lease), lease.mode(), conflicts);
  }
  return conflicts;
}

LimitsByHolder find_conflicts(const LeaseTable& leases, SessionId session_id,
                              const RangeMap<LeaseMode>& modes) {
  LimitsByHolder conflicts;
  modes.visit_runs(kAllKeys, [&](const KeyRange& range, LeaseMode mode) {
    collect_conflicts(leases, session_id, range, mode, conflicts);
  });
  return conflicts;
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
