#include "server/participant/lease_service.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "base/probe.h"

namespace epochfs::server {
namespace {

bool contains_access_key(const KeyRange& range) {
  return range.begin.position == kAccessPosition ||
         range.contains(Key{range.begin.inode_id + 1, kAccessPosition});
}

// Bisects, because most ids of a large range may be unused.
void collect_directory_ids(const ShardObjectStore& objects, InodeId begin_id, InodeId end_id,
                           std::vector<InodeId>& directory_ids) {
  if (begin_id >= end_id || !objects.has_inode_in_range(begin_id, end_id)) {
    return;
  }
  if (const InodeId middle_id = std::midpoint(begin_id, end_id); middle_id != begin_id) {
    collect_directory_ids(objects, begin_id, middle_id, directory_ids);
    collect_directory_ids(objects, middle_id, end_id, directory_ids);
  } else if (proto::Object record; objects.read_inode(begin_id, record) &&
                                   record.access().type() == proto::FILE_TYPE_DIRECTORY) {
    directory_ids.push_back(begin_id);
  }
}

// Returns the first inode id whose access key is not below `key`.
InodeId round_up_to_object(Key key) {
  return key.inode_id + (key.position == kAccessPosition ? 0 : 1);
}

}  // namespace

void LeaseService::release_leases(SessionId session_id, const proto::ReleaseRequest& request,
                                  CredentialRights rights) {
  const LeaseLimits* limits = recalls_.find_limits(session_id, request.generation());
  if (limits == nullptr) {
    PROBE("participant.stale_release");
    return;
  }
  RangeMap<LeaseMode> retained_modes;
  for (const InodeId inode_id : request.referenced_inode_ids()) {
    // A reference to an unused id would entitle the session to the object that later gets it.
    if (!rights.is_restricted() || tables_.objects.has_inode_in_range(inode_id, inode_id + 1)) {
      retained_modes.assign_value(make_key_range(inode_id, kAccessPosition),
                                  proto::LEASE_MODE_REFERENCED);
    }
  }
  if (recalls_.is_speculative(session_id, request.generation())) {
    for (const proto::Lease& declined : request.declined()) {
      retained_modes.assign_value(get_range(declined), proto::LEASE_MODE_EDGE_BACKED);
    }
  }
  limits->visit_limits(kAllKeys, [&](const KeyRange& range, LeaseMode limit) {
    retained_modes.visit_runs(range, [&](const KeyRange& run, LeaseMode retained_mode) {
      lower_lease(session_id, run, std::max(limit, retained_mode));
    });
  });
  recalls_.complete_recall(session_id, request.generation());
  scheduler_.schedule_pass();
}

void LeaseService::relinquish_leases(SessionId session_id,
                                     const proto::RelinquishRequest& request) {
  // Ids that are allocated later must stay outside the recall, because granting them never waits.
  const KeyRange allocated = tables_.inode_ids.get_allocated_range();
  LeaseLimits limits;
  for (const proto::Lease& limit : request.limits()) {
    const KeyRange range = get_range(limit);
    limits.add_limit({std::max(range.begin, allocated.begin), std::min(range.end, allocated.end)},
                     limit.mode());
  }
  if (!limits.is_empty()) {
    recalls_.start_recall(session_id, std::move(limits), {UINT64_MAX, session_id});
  }
}

void LeaseService::revoke_leases(const proto::RevokeRequest& request) {
  const SessionId session_id = request.session_id();
  const LeaseLimits* limits = recalls_.find_limits(session_id, request.generation());
  if (limits == nullptr) {
    return;
  }
  PROBE("participant.revoke");
  lower_directories_to_pins(session_id, *limits);
  LeaseLimits revoked;
  bool is_stalled = false;
  const RangeMap<LeaseMode>& leases = tables_.leases.get_table().get_leases(session_id);
  limits->visit_limits(kAllKeys, [&](const KeyRange& range, LeaseMode limit) {
    leases.visit_runs(range, [&](const KeyRange& run, LeaseMode held_mode) {
      if (survives_expiry(held_mode)) {
        is_stalled = true;
      } else if (contains_access_key(run)) {
        // The edge logs may change any object that the session had open.
        revoked.add_limit(run, std::max(limit, proto::LEASE_MODE_REFERENCED));
      } else {
        revoked.add_limit(run, limit);
      }
    });
  });
  revoked.visit_limits(kAllKeys, [&](const KeyRange& range, LeaseMode limit) {
    lower_lease(session_id, range, limit);
  });
  if (is_stalled) {
    recalls_.mark_stalled(session_id, request.generation());
  } else {
    recalls_.complete_recall(session_id, request.generation());
  }
  // A grant to the expired session could block others until its recovery.
  scheduler_.remove_waiters(session_id);
}

// An exclusive lease on a directory's access key may have replaced a pin, on which the epochs in
// the edge logs still depend.
void LeaseService::lower_directories_to_pins(SessionId session_id, const LeaseLimits& limits) {
  std::vector<InodeId> directory_ids;
  const RangeMap<LeaseMode>& leases = tables_.leases.get_table().get_leases(session_id);
  limits.visit_limits(kAllKeys, [&](const KeyRange& range, LeaseMode) {
    leases.visit_runs(range, [&](const KeyRange& run, LeaseMode held_mode) {
      if (held_mode == proto::LEASE_MODE_EXCLUSIVE) {
        collect_directory_ids(tables_.objects, round_up_to_object(run.begin),
                              round_up_to_object(run.end), directory_ids);
      }
    });
  });
  for (const InodeId inode_id : directory_ids) {
    PROBE("participant.revoke_keeps_pin");
    lower_lease(session_id, make_key_range(inode_id, kAccessPosition), proto::LEASE_MODE_PINNED);
  }
}

void LeaseService::end_session(SessionId session_id) {
  recalls_.remove_session(session_id);
  lower_lease(session_id, tables_.inode_ids.get_allocated_range(), proto::LEASE_MODE_NONE);
  scheduler_.remove_waiters(session_id);
}

void LeaseService::lower_lease(SessionId session_id, const KeyRange& range, LeaseMode limit) {
  tables_.leases.lower_lease(session_id, range, limit);
  if (limit == proto::LEASE_MODE_NONE) {
    orphans_.recheck_orphans(range);
  }
}

}  // namespace epochfs::server
