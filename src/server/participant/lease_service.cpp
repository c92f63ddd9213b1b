#include "server/participant/lease_service.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "base/probe.h"
#include "model/cluster_map.h"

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

// Returns the part of `limits` from `next_key` on that one step may visit. Advances `next_key`, to
// kAllKeys.end after the last step.
LeaseLimits take_step_limits(const LeaseTable& leases, const LeaseLimits& limits, Key& next_key) {
  LeaseLimits step_limits;
  size_t segment_budget = leases.get_options().max_segment_count;
  const KeyRange remainder{std::exchange(next_key, kAllKeys.end), kAllKeys.end};
  limits.visit_limits(remainder, [&](const KeyRange& range, LeaseMode limit) {
    if (next_key == kAllKeys.end) {
      const Key end_key = leases.consume_segments(range, segment_budget);
      step_limits.add_limit({range.begin, end_key}, limit);
      next_key = end_key == range.end ? kAllKeys.end : end_key;
    }
  });
  return step_limits;
}

// Returns the parts of `revoked_ranges` to which the session's edge logs need no reference. Those
// may change each object whose status the session still holds, and only the last one of a range can
// have that key outside it. A restricted credential may also need a directory to prove a path.
std::vector<LeaseRange> list_unneeded_references(const ShardTables& tables, SessionId session_id,
                                                 const std::vector<KeyRange>& revoked_ranges) {
  std::vector<LeaseRange> references;
  for (KeyRange range : revoked_ranges) {
    if (range.end.position == kStatusPosition &&
        is_readable(tables.leases.get_mode(session_id, range.end))) {
      range.end.position = kAccessPosition;
    }
    std::vector<InodeId> directory_ids;
    collect_directory_ids(tables.objects, round_up_to_object(range.begin),
                          round_up_to_object(range.end), directory_ids);
    for (const InodeId inode_id : directory_ids) {
      references.push_back({{range.begin, {inode_id, kAccessPosition}}});
      range.begin = {inode_id, kStatusPosition};
    }
    references.push_back({range});
  }
  std::erase_if(references, [](const LeaseRange& lease) { return lease.range.is_empty(); });
  return references;
}

}  // namespace

LeaseService::LeaseService(ShardContext& context, ShardTables& tables, OrphanCollector& orphans,
                           std::function<void(SessionId)> on_session_ended)
    : context_(context),
      tables_(tables),
      orphans_(orphans),
      recalls_(context, std::move(on_session_ended)),
      scheduler_(context, tables, recalls_),
      releases_(context, tables.leases, std::bind_front(&LeaseService::restore_release, this),
                std::bind_front(&LeaseService::finish_release, this)),
      maintenance_(context, [this] { run_maintenance_step(); }) {
  run_maintenance_step();
}

void LeaseService::acquire_leases(const proto::RelayedRequest& request, PeerResponder responder) {
  schedule_maintenance();  // The cluster's format version may have risen.
  scheduler_.handle_request(
      request, watches_.report_watches(request.request().session_id(), std::move(responder)));
}

void LeaseService::release_leases(SessionId session_id, const proto::ReleaseRequest& request,
                                  CredentialRights rights) {
  const LeaseLimits* limits = recalls_.find_limits(session_id, request.generation());
  if (limits == nullptr) {
    PROBE("participant.stale_release");
    return;
  }
  for (const InodeId directory_id : request.unshared_directory_ids()) {
    scheduler_.remove_subtree_writer(directory_id, session_id);
  }
  for (const InodeId directory_id : request.shared_directory_ids()) {
    limits->visit_limits(make_object_range(directory_id), [&](const KeyRange&, LeaseMode) {
      scheduler_.record_subtree_writer(directory_id, session_id);
    });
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
  for (const InodeId inode_id : recalls_.get_status_read_ids(session_id, request.generation())) {
    if (std::ranges::count(request.kept_status_ids(), inode_id) == 0) {
      continue;
    }
    // The holder keeps using the names even if the release of another recall has lowered the
    // status.
    retained_modes.assign_value(make_object_range(inode_id, kStatusPosition),
                                proto::LEASE_MODE_EDGE_BACKED);
    if (is_exclusive(tables_.leases.get_mode(session_id, {inode_id, kStatusPosition}))) {
      scheduler_.pass_barrier(inode_id, session_id, request);
    }
  }
  std::vector<LeaseRange> released;
  limits->visit_limits(kAllKeys, [&](const KeyRange& range, LeaseMode limit) {
    retained_modes.visit_runs(range, [&](const KeyRange& run, LeaseMode retained_mode) {
      if (retained_mode != proto::LEASE_MODE_EDGE_BACKED) {
        released.push_back({run, std::max(limit, retained_mode)});
      }
    });
  });
  watches_.add_watches(session_id, request);
  watches_.finish_recall(session_id, request.generation(), /*is_expired=*/false);
  recalls_.mark_answered(session_id, request.generation());
  releases_.start_release(session_id, request.generation(), std::move(released));
}

void LeaseService::restore_release(SessionId session_id, uint64_t generation,
                                   std::span<const LeaseRange> limits) {
  LeaseLimits recalled;
  for (const LeaseRange& limit : limits) {
    recalled.add_limit(limit.range, limit.mode);
  }
  recalls_.restore_answered_recall(session_id, generation, std::move(recalled));
}

void LeaseService::finish_release(SessionId session_id, uint64_t generation,
                                  std::span<const LeaseRange> limits) {
  for (const LeaseRange& limit : limits) {
    if (limit.mode == proto::LEASE_MODE_NONE) {
      orphans_.recheck_orphans(limit.range);
    }
  }
  scheduler_.handle_release(session_id, recalls_.complete_recall(session_id, generation));
}

void LeaseService::relinquish_leases(SessionId session_id, const proto::RelinquishRequest& request,
                                     CredentialRights rights, Task on_done) {
  // Ids that are allocated later must stay outside the recall, because granting them never waits.
  const KeyRange allocated = tables_.inode_ids.get_allocated_range();
  LeaseLimits limits;
  for (const proto::Lease& limit : request.limits()) {
    const KeyRange range = get_range(limit);
    limits.add_limit({std::max(range.begin, allocated.begin), std::min(range.end, allocated.end)},
                     limit.mode());
  }
  if (!limits.is_empty()) {
    recalls_.start_voluntary_recall(session_id, std::move(limits));
  }
  watches_.remove_watches(session_id, request);
  if (request.has_awaited_update()) {
    watches_.await_update(session_id, request.awaited_update(), rights, std::move(on_done));
  } else {
    on_done();
  }
}

void LeaseService::revoke_leases(const proto::RevokeRequest& request) {
  const SessionId session_id = request.session_id();
  const LeaseLimits* limits = recalls_.find_limits(session_id, request.generation());
  if (limits == nullptr) {
    return;
  }
  if (request.is_idle()) {
    revoke_idle_leases(session_id, request.generation(), *limits);
    return;
  }
  // A grant to the expired session could block others until its recovery.
  scheduler_.remove_waiters(session_id);
  if (recalls_.is_stalled(session_id, request.generation())) {
    return;
  }
  if (recalls_.is_voluntary(session_id, request.generation())) {
    // It may cover the whole shard. Each waiter that shared it now recalls only its own keys.
    PROBE("participant.voluntary_recall_dropped");
    scheduler_.handle_release(session_id,
                              recalls_.complete_recall(session_id, request.generation()));
    return;
  }
  PROBE("participant.revoke");
  watches_.finish_recall(session_id, request.generation(), /*is_expired=*/true);
  RevocationProgress& progress = recalls_.get_revocation(session_id, request.generation());
  const LeaseLimits step_limits = take_step_limits(tables_.leases, *limits, progress.next_key);
  lower_directories_to_pins(session_id, step_limits);
  std::vector<LeaseRange> revoked;
  std::vector<KeyRange> referenced_ranges;
  step_limits.visit_limits(kAllKeys, [&](const KeyRange& range, LeaseMode limit) {
    tables_.leases.visit_leases(session_id, range, [&](const KeyRange& run, LeaseMode held_mode) {
      if (survives_expiry(held_mode)) {
        progress.has_surviving_lease = true;
      } else if (contains_access_key(run)) {
        revoked.push_back({run, std::max(limit, proto::LEASE_MODE_REFERENCED)});
        if (limit == proto::LEASE_MODE_NONE && is_readable(held_mode)) {
          referenced_ranges.push_back(run);
        }
      } else {
        revoked.push_back({run, limit});
      }
    });
  });
  tables_.leases.lower_leases(session_id, revoked);
  const std::vector<LeaseRange> references =
      list_unneeded_references(tables_, session_id, referenced_ranges);
  tables_.leases.lower_leases(session_id, references);
  for (const LeaseRange& reference : references) {
    orphans_.recheck_orphans(reference.range);
  }
  if (progress.next_key != kAllKeys.end) {
    // The coordinator requests each step, so that none overtakes a recovery that has begun.
    recalls_.repeat_recall(session_id, request.generation());
  } else if (progress.has_surviving_lease) {
    recalls_.mark_stalled(session_id, request.generation());
    scheduler_.handle_release(session_id, limits->list_ranges());
  } else {
    scheduler_.handle_release(session_id,
                              recalls_.complete_recall(session_id, request.generation()));
  }
}

// The release of a directory's access key starts a watch, so only the client can answer its recall.
void LeaseService::revoke_idle_leases(SessionId session_id, uint64_t generation,
                                      const LeaseLimits& limits) {
  Key next_key = kAllKeys.begin;
  const LeaseLimits step_limits = take_step_limits(tables_.leases, limits, next_key);
  bool is_revocable = next_key == kAllKeys.end && !recalls_.is_voluntary(session_id, generation);
  std::vector<LeaseRange> revoked;
  std::vector<InodeId> directory_ids;
  step_limits.visit_limits(kAllKeys, [&](const KeyRange& range, LeaseMode) {
    tables_.leases.visit_leases(session_id, range, [&](const KeyRange& run, LeaseMode held_mode) {
      is_revocable = is_revocable && held_mode <= proto::LEASE_MODE_SHARED;
      if (is_revocable) {
        collect_directory_ids(tables_.objects, round_up_to_object(run.begin),
                              round_up_to_object(run.end), directory_ids);
        revoked.push_back({run, contains_access_key(run) ? proto::LEASE_MODE_REFERENCED
                                                         : proto::LEASE_MODE_NONE});
      }
    });
  });
  if (is_revocable && directory_ids.empty()) {
    PROBE("participant.idle_leases_revoked");
    recalls_.mark_answered(session_id, generation);
    releases_.start_release(session_id, generation, std::move(revoked));
  }
}

// An exclusive lease on a directory's access key may have replaced a pin, on which the epochs in
// the edge logs still depend.
void LeaseService::lower_directories_to_pins(SessionId session_id, const LeaseLimits& limits) {
  std::vector<InodeId> directory_ids;
  limits.visit_limits(kAllKeys, [&](const KeyRange& range, LeaseMode) {
    tables_.leases.visit_leases(session_id, range, [&](const KeyRange& run, LeaseMode held_mode) {
      if (held_mode == proto::LEASE_MODE_EXCLUSIVE) {
        collect_directory_ids(tables_.objects, round_up_to_object(run.begin),
                              round_up_to_object(run.end), directory_ids);
      }
    });
  });
  std::vector<LeaseRange> pins;
  for (const InodeId inode_id : directory_ids) {
    PROBE("participant.revoke_keeps_pin");
    pins.push_back({make_key_range(inode_id, kAccessPosition), proto::LEASE_MODE_PINNED});
  }
  tables_.leases.lower_leases(session_id, pins);
}

void LeaseService::end_session(SessionId session_id) {
  recalls_.remove_session(session_id);
  releases_.remove_session(session_id);
  tables_.leases.end_session(session_id);
  watches_.end_session(session_id);
  orphans_.recheck_orphans(kAllKeys);
  scheduler_.handle_session_end(session_id);
  schedule_maintenance();
}

bool LeaseService::may_migrate_leases() const {
  return tables_.leases.needs_migration() && has_format_version(context_.get_cluster_map(), 2);
}

void LeaseService::schedule_maintenance() {
  if (tables_.leases.has_ended_leases() || may_migrate_leases()) {
    maintenance_.schedule_step();
  }
}

void LeaseService::run_maintenance_step() {
  if (may_migrate_leases()) {
    tables_.leases.migrate_leases();
  } else {
    tables_.leases.erase_ended_leases();
  }
  schedule_maintenance();
}

}  // namespace epochfs::server
