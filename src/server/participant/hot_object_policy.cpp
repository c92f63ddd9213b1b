#include "server/participant/hot_object_policy.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/probe.h"
#include "server/participant/session_progress.h"

namespace epochfs::server {
namespace {

constexpr KeyRange get_status_range(InodeId inode_id) {
  return make_key_range(inode_id, kStatusPosition);
}

bool is_entry_change(const proto::AcquireRequest& request, InodeId directory_id) {
  return std::ranges::count(request.entry_change_directory_ids(), directory_id) != 0;
}

bool is_single_key(const KeyRange& range) {
  return range == make_key_range(range.begin.inode_id, range.begin.position);
}

// Appends what remains of a required lease on a hot directory. `status_mode` is the strongest mode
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
      term_start_time_(context.get_runtime().get_time()) {}

void HotObjectPolicy::record_request(SessionId session_id, CredentialRights rights,
                                     const proto::AcquireRequest& request) {
  for (const InodeId directory_id : request.entry_change_directory_ids()) {
    size_t holder_count = 0;
    tables_.leases.visit_conflicts(session_id, get_status_range(directory_id),
                                   proto::LEASE_MODE_EXCLUSIVE,
                                   [&](SessionId, const KeyRange&) { ++holder_count; });
    if ((holder_count != 0 || tables_.hot_objects.contains(directory_id)) &&
        may_change_entries(session_id, rights, directory_id)) {
      contention_.record_writer(directory_id, session_id, holder_count,
                                context_.get_runtime().get_time());
    }
  }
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
    const InodeId directory_id = lease.begin_inode_id();
    if (is_hot(lease) && !should_be_hot(directory_id)) {
      cool_directory(directory_id);
    }
    if (!is_hot(lease)) {
      narrowed.Add(std::move(lease));
    } else if (is_entry_change(request, directory_id) && should_be_hot(directory_id)) {
      append_narrowed_lease(lease, proto::LEASE_MODE_SHARED, narrowed);
    } else {
      append_narrowed_lease(
          lease, is_exclusive(lease.mode()) ? lease.mode() : proto::LEASE_MODE_NONE, narrowed);
    }
  }
  *request.mutable_required() = std::move(narrowed);
}

void HotObjectPolicy::switch_directories(const RecallOrigin& origin,
                                         proto::AcquireRequest& request) {
  for (const proto::Lease& lease : request.required()) {
    const InodeId directory_id = lease.begin_inode_id();
    const KeyRange status_range = get_status_range(directory_id);
    if (!is_exclusive(lease.mode()) || !get_range(lease).overlaps(status_range)) {
      continue;
    }
    const bool is_hot = is_entry_change(request, directory_id) && should_be_hot(directory_id);
    if (is_hot == tables_.hot_objects.contains(directory_id)) {
      continue;
    }
    if (!is_status_held(directory_id)) {
      set_hot(directory_id, is_hot);
    } else if (is_readable(tables_.leases.get_mode(origin.waiter_session_id, status_range.begin))) {
      PROBE("participant.requester_status_recalled");
      LeaseLimits limits;
      limits.add_limit(status_range, proto::LEASE_MODE_NONE);
      recalls_.share_or_start_recall(origin.waiter_session_id, limits, origin);
    }
  }
  narrow_request(request);
}

void HotObjectPolicy::adapt_recall(SessionId holder_id, LeaseLimits& limits) {
  std::vector<std::pair<InodeId, LeaseMode>> listings;
  limits.visit_limits(kAllKeys, [&](const KeyRange& range, LeaseMode limit) {
    const InodeId directory_id = range.begin.inode_id;
    if (range.begin.position >= kFirstEntryPosition && is_single_key(range) &&
        tables_.hot_objects.contains(directory_id) &&
        tables_.leases.get_mode(holder_id, range.end) > limit &&
        is_readable(tables_.leases.get_mode(holder_id, range.end))) {
      listings.emplace_back(directory_id, limit);
    }
  });
  for (const auto& [directory_id, limit] : listings) {
    PROBE("participant.hot_listing_recalled");
    limits.add_limit(make_object_range(directory_id, kFirstEntryPosition), limit);
  }
}

void HotObjectPolicy::add_snapshots(SessionId session_id, const proto::AcquireRequest& request,
                                    proto::AcquireReply& grant) {
  absl::btree_set<InodeId> directory_ids;
  for (const proto::Lease& lease : request.required()) {
    if (tables_.hot_objects.contains(lease.begin_inode_id())) {
      directory_ids.insert(lease.begin_inode_id());
    }
  }
  if (directory_ids.empty()) {
    return;
  }
  for (proto::Object& object : *grant.mutable_objects()) {
    object.set_is_hot(object.has_status() && directory_ids.contains(object.inode_id()));
  }
  for (const InodeId directory_id : directory_ids) {
    proto::StatusSnapshot& snapshot = *grant.add_snapshots();
    snapshot.set_inode_id(directory_id);
    proto::Object record;
    CHECK(tables_.objects.read_inode(directory_id, record), "hot inode_id={}", directory_id);
    snapshot.set_allocated_status(record.release_status());
    snapshot.set_applied_sequence(
        read_session_progress(context_.get_records(), session_id).applied_sequence);
  }
}

// A hot directory slows its readers down, so a request that will be refused must not
// count. Its path is not checked yet, but a lease on the access key proves an earlier check.
bool HotObjectPolicy::may_change_entries(SessionId session_id, CredentialRights rights,
                                         InodeId directory_id) const {
  if (!rights.is_restricted()) {
    return true;
  }
  proto::Object record;
  return is_readable(tables_.leases.get_mode(session_id, {directory_id, kAccessPosition})) &&
         tables_.objects.read_inode(directory_id, record) &&
         rights.authorize_entry_change(record.access());
}

bool HotObjectPolicy::should_be_hot(InodeId directory_id) const {
  const TimePoint now = context_.get_runtime().get_time();
  if (!contention_.is_hot(directory_id, now)) {
    // A new leader has not seen the requests that made the directory hot.
    return now - term_start_time_ <= kHotTimeout && tables_.hot_objects.contains(directory_id);
  }
  proto::Object record;
  return tables_.hot_objects.contains(directory_id) ||
         (tables_.objects.read_inode(directory_id, record) &&
          record.access().type() == proto::FILE_TYPE_DIRECTORY &&
          !record.access().parent_ids().empty());
}

bool HotObjectPolicy::is_status_held(InodeId directory_id) const {
  return tables_.leases.has_conflict(lease::kNoSessionId, get_status_range(directory_id),
                                     proto::LEASE_MODE_EXCLUSIVE);
}

void HotObjectPolicy::set_hot(InodeId directory_id, bool is_hot) {
  tables_.hot_objects.set_marker(directory_id, is_hot);
  if (is_hot) {
    PROBE("participant.directory_became_hot");
  } else {
    PROBE("participant.directory_cooled");
  }
}

// Nobody waits for these recalls, so an unreachable writer delays no reader.
void HotObjectPolicy::cool_directory(InodeId directory_id) {
  if (!is_status_held(directory_id)) {
    set_hot(directory_id, false);
    return;
  }
  LeaseLimits limits;
  limits.add_limit(get_status_range(directory_id), proto::LEASE_MODE_NONE);
  tables_.leases.visit_conflicts(
      lease::kNoSessionId, get_status_range(directory_id), proto::LEASE_MODE_EXCLUSIVE,
      [&](SessionId holder_id, const KeyRange&) {
        recalls_.share_or_start_recall(holder_id, limits, {.priority = UINT64_MAX});
      });
}

}  // namespace epochfs::server
