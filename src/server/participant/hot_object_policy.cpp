#include "server/participant/hot_object_policy.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/probe.h"
#include "model/cluster_map.h"
#include "server/participant/hot_object_change.h"

namespace epochfs::server {
namespace {

// Release 0.1.0 would not erase a prepared change.
constexpr uint32_t kPreparedChangeFormatVersion = 2;

constexpr KeyRange get_status_range(InodeId inode_id) {
  return make_key_range(inode_id, kStatusPosition);
}

bool covers_status(const proto::Lease& lease) {
  return get_range(lease).overlaps(get_status_range(lease.begin_inode_id()));
}

bool is_mergeable(const proto::AcquireRequest& request, InodeId inode_id) {
  return std::ranges::count(request.mergeable_inode_ids(), inode_id) != 0;
}

bool is_single_key(const KeyRange& range) {
  return range == make_key_range(range.begin.inode_id, range.begin.position);
}

// Appends what remains of a required lease on a hot object. `status_mode` is the strongest mode
// that it may keep on the status.
void append_narrowed_lease(const proto::Lease& lease, LeaseMode status_mode,
                           google::protobuf::RepeatedPtrField<proto::Lease>& leases) {
  const KeyRange range = get_range(lease);
  const InodeId inode_id = range.begin.inode_id;
  if (const KeyRange access = make_key_range(inode_id, kAccessPosition); range.overlaps(access)) {
    leases.Add(make_lease(access, lease.mode()));
  }
  if (range.overlaps(get_status_range(inode_id)) && is_readable(status_mode)) {
    leases.Add(make_lease(get_status_range(inode_id), std::min(lease.mode(), status_mode)));
  }
  // No call needs several names exclusively in one range. A client asks for them only to save
  // later requests.
  const KeyRange entries{std::max(range.begin, Key{inode_id, kFirstEntryPosition}), range.end};
  if (!entries.is_empty() && (!is_exclusive(lease.mode()) || is_single_key(entries))) {
    leases.Add(make_lease(entries, std::min(lease.mode(), proto::LEASE_MODE_EXCLUSIVE)));
  }
}

}  // namespace

HotObjectPolicy::HotObjectPolicy(ShardContext& context, ShardTables& tables,
                                 RecallDispatcher& recalls, ContentionTracker& contention)
    : context_(context),
      tables_(tables),
      recalls_(recalls),
      contention_(contention),
      prepared_changes_(context.get_records()),
      term_start_time_(context.get_runtime().get_time()) {}

void HotObjectPolicy::record_request(SessionId session_id, CredentialRights rights,
                                     const proto::AcquireRequest& request) {
  for (const InodeId inode_id : request.mergeable_inode_ids()) {
    size_t holder_count = 0;
    tables_.leases.visit_conflicts(session_id, get_status_range(inode_id),
                                   proto::LEASE_MODE_EXCLUSIVE,
                                   [&](SessionId, const KeyRange&) { ++holder_count; });
    // Between a release and the next grant, even a contended status has no holder.
    if (may_merge_changes(session_id, rights, inode_id)) {
      contention_.record_writer(inode_id, session_id, holder_count,
                                context_.get_runtime().get_time());
    }
  }
}

void HotObjectPolicy::record_change(SessionId session_id, const proto::ObjectChange& change) {
  if (is_hot_object_change(tables_, change)) {
    contention_.record_writer(change.inode_id(), session_id, /*holder_count=*/0,
                              context_.get_runtime().get_time());
  }
}

void HotObjectPolicy::prepare_part(SessionId session_id, const proto::ChangeSet& part) {
  if (!has_format_version(context_.get_cluster_map(), kPreparedChangeFormatVersion)) {
    return;
  }
  for (const proto::ObjectChange& change : part.objects()) {
    if (is_hot_object_change(tables_, change) &&
        is_readable(tables_.leases.get_mode(session_id, {change.inode_id(), kStatusPosition}))) {
      prepared_changes_.add_change(session_id, change.inode_id());
    }
  }
}

LimitsByHolder HotObjectPolicy::find_prepared_statuses(const proto::AcquireRequest& request,
                                                       uint64_t max_number) const {
  LimitsByHolder statuses;
  for (const proto::Lease& lease : request.required()) {
    const KeyRange range = get_status_range(lease.begin_inode_id());
    for (const SessionId writer_id :
         prepared_changes_.list_sessions(lease.begin_inode_id(), max_number)) {
      if (is_readable(tables_.leases.get_mode(writer_id, range.begin))) {
        statuses[writer_id].add_limit(range, proto::LEASE_MODE_NONE);
      }
    }
  }
  return statuses;
}

void HotObjectPolicy::narrow_request(proto::AcquireRequest& request) {
  const auto is_hot = [&](const proto::Lease& lease) {
    return tables_.hot_objects.contains(lease.begin_inode_id());
  };
  if (std::ranges::none_of(request.required(), is_hot)) {
    return;
  }
  google::protobuf::RepeatedPtrField<proto::Lease> narrowed;
  for (proto::Lease& lease : *request.mutable_required()) {
    const InodeId inode_id = lease.begin_inode_id();
    if (is_hot(lease) && !should_be_hot(inode_id)) {
      cool_object(inode_id);
    }
    if (!is_hot(lease) || is_hot_file(inode_id)) {
      narrowed.Add(std::move(lease));
    } else if (is_mergeable(request, inode_id) && should_be_hot(inode_id)) {
      append_narrowed_lease(lease, proto::LEASE_MODE_SHARED, narrowed);
    } else {
      append_narrowed_lease(
          lease, is_exclusive(lease.mode()) ? lease.mode() : proto::LEASE_MODE_NONE, narrowed);
    }
  }
  *request.mutable_required() = std::move(narrowed);
}

void HotObjectPolicy::switch_objects(const RecallOrigin& origin, proto::AcquireRequest& request) {
  for (const proto::Lease& lease : request.required()) {
    const InodeId inode_id = lease.begin_inode_id();
    const KeyRange status_range = get_status_range(inode_id);
    if (!is_exclusive(lease.mode()) || !covers_status(lease)) {
      continue;
    }
    const bool is_hot = is_mergeable(request, inode_id) && should_be_hot(inode_id);
    if (is_hot == tables_.hot_objects.contains(inode_id)) {
      continue;
    }
    if (!is_status_held(inode_id)) {
      set_hot(inode_id, is_hot);
    } else if (is_readable(tables_.leases.get_mode(origin.waiter_session_id, status_range.begin))) {
      PROBE("participant.requester_status_recalled");
      LeaseLimits limits;
      limits.add_limit(status_range, proto::LEASE_MODE_NONE);
      recalls_.share_or_start_recall(origin.waiter_session_id, limits, origin);
    }
  }
  narrow_request(request);
}

bool HotObjectPolicy::awaits_cooling(const proto::AcquireRequest& request) const {
  return std::ranges::any_of(request.required(), [&](const proto::Lease& lease) {
    return covers_status(lease) && tables_.hot_objects.contains(lease.begin_inode_id()) &&
           !should_be_hot(lease.begin_inode_id());
  });
}

void HotObjectPolicy::adapt_recall(SessionId holder_id, LeaseLimits& limits) {
  std::vector<std::pair<InodeId, LeaseMode>> listings;
  limits.visit_limits(kAllKeys, [&](const KeyRange& range, LeaseMode limit) {
    const InodeId inode_id = range.begin.inode_id;
    if (range.begin.position >= kFirstEntryPosition && is_single_key(range) &&
        tables_.hot_objects.contains(inode_id) &&
        tables_.leases.get_mode(holder_id, range.end) > limit &&
        is_readable(tables_.leases.get_mode(holder_id, range.end))) {
      listings.emplace_back(inode_id, limit);
    }
  });
  for (const auto& [inode_id, limit] : listings) {
    PROBE("participant.hot_listing_recalled");
    limits.add_limit(make_object_range(inode_id, kFirstEntryPosition), limit);
  }
}

void HotObjectPolicy::add_snapshots(const proto::AcquireRequest& request,
                                    proto::AcquireReply& grant) {
  absl::btree_set<InodeId> inode_ids;
  for (const proto::Lease& lease : request.required()) {
    if (tables_.hot_objects.contains(lease.begin_inode_id()) &&
        !is_hot_file(lease.begin_inode_id())) {
      inode_ids.insert(lease.begin_inode_id());
    }
  }
  if (inode_ids.empty()) {
    return;
  }
  for (proto::Object& object : *grant.mutable_objects()) {
    object.set_is_hot(object.has_status() && inode_ids.contains(object.inode_id()));
  }
  for (const InodeId inode_id : inode_ids) {
    proto::StatusSnapshot& snapshot = *grant.add_snapshots();
    snapshot.set_inode_id(inode_id);
    proto::Object record;
    CHECK(tables_.objects.read_inode(inode_id, record), "hot inode_id={}", inode_id);
    snapshot.set_allocated_status(record.release_status());
  }
}

void HotObjectPolicy::upgrade_absent_names(SessionId session_id, CredentialRights rights,
                                           proto::AcquireReply& grant) {
  for (proto::Lease& lease : *grant.mutable_leases()) {
    const LeaseRange name{get_range(lease), proto::LEASE_MODE_EXCLUSIVE};
    const InodeId directory_id = lease.begin_inode_id();
    if (lease.mode() != proto::LEASE_MODE_SHARED || !is_hot_name(lease) ||
        !is_readable(tables_.leases.get_mode(session_id, {directory_id, kStatusPosition})) ||
        tables_.leases.has_conflict(session_id, name.range, name.mode)) {
      continue;
    }
    bool is_absent = true;
    tables_.objects.visit_entries(name.range, [&](const EntryRecord&) {
      is_absent = false;
      return false;
    });
    if (is_absent && may_merge_changes(session_id, rights, directory_id)) {
      PROBE("participant.absent_name_upgraded");
      tables_.leases.raise_leases(session_id, {&name, 1});
      lease.set_mode(name.mode);
    }
  }
}

bool HotObjectPolicy::is_hot_name(const proto::Lease& lease) const {
  return lease.begin_position() >= kFirstEntryPosition && is_single_key(get_range(lease)) &&
         tables_.hot_objects.contains(lease.begin_inode_id());
}

bool HotObjectPolicy::is_hot_file(InodeId inode_id) const {
  if (!tables_.hot_objects.contains(inode_id)) {
    return false;
  }
  proto::Object record;
  return tables_.objects.read_inode(inode_id, record) &&
         record.access().type() == proto::FILE_TYPE_REGULAR;
}

// A hot object slows its readers down, so a request that will be refused must not
// count. Its path is not checked yet, but a lease on the access key proves an earlier check.
bool HotObjectPolicy::may_merge_changes(SessionId session_id, CredentialRights rights,
                                        InodeId inode_id) const {
  if (!rights.is_restricted()) {
    return true;
  }
  proto::Object record;
  return is_readable(tables_.leases.get_mode(session_id, {inode_id, kAccessPosition})) &&
         tables_.objects.read_inode(inode_id, record) &&
         rights.authorize_entry_change(record.access());
}

bool HotObjectPolicy::should_be_hot(InodeId inode_id) const {
  const TimePoint now = context_.get_runtime().get_time();
  if (contention_.is_hot_state_forbidden(inode_id, now) || is_hot_file(inode_id)) {
    return false;
  }
  if (!contention_.is_hot(inode_id, now)) {
    // A new leader has not seen the requests that made the object hot.
    return now - term_start_time_ <= kHotTimeout && tables_.hot_objects.contains(inode_id);
  }
  if (tables_.hot_objects.contains(inode_id)) {
    return true;
  }
  proto::Object record;
  return tables_.objects.read_inode(inode_id, record) && !record.access().parent_ids().empty() &&
         record.access().type() == proto::FILE_TYPE_DIRECTORY;
}

bool HotObjectPolicy::is_status_held(InodeId inode_id) const {
  return tables_.leases.has_conflict(lease::kNoSessionId, get_status_range(inode_id),
                                     proto::LEASE_MODE_EXCLUSIVE);
}

void HotObjectPolicy::set_hot(InodeId inode_id, bool is_hot) {
  tables_.hot_objects.set_marker(inode_id, is_hot);
  if (is_hot) {
    PROBE("participant.directory_became_hot");
  } else {
    PROBE("participant.object_cooled");
  }
}

// No reader of a directory waits for these recalls, so an unreachable writer delays no path walk.
void HotObjectPolicy::cool_object(InodeId inode_id) {
  if (!is_status_held(inode_id)) {
    set_hot(inode_id, false);
    return;
  }
  LeaseLimits limits;
  limits.add_limit(get_status_range(inode_id), proto::LEASE_MODE_NONE);
  tables_.leases.visit_conflicts(
      lease::kNoSessionId, get_status_range(inode_id), proto::LEASE_MODE_EXCLUSIVE,
      [&](SessionId holder_id, const KeyRange&) {
        recalls_.share_or_start_recall(holder_id, limits, {.priority = UINT64_MAX});
      });
}

}  // namespace epochfs::server
