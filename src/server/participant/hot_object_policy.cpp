#include "server/participant/hot_object_policy.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/probe.h"
#include "model/cluster_map.h"
#include "model/hot_object.h"
#include "model/limits.h"
#include "server/participant/hot_object_change.h"
#include "server/participant/session_progress.h"

namespace epochfs::server {
namespace {

// The links that are added until the holders are recalled stay below the limit.
constexpr uint64_t kMaxHotLinkCount = kMaxLinkCount / 2;
// A writer of a larger directory gets only the names that it looks up.
constexpr uint64_t kMaxWidenedEntryCount = 1024;
// A lookup in a hot directory also gets this much of the child and its subtree.
constexpr uint32_t kChildRecordCount = 64;

constexpr KeyRange get_status_range(InodeId inode_id) {
  return make_key_range(inode_id, kStatusPosition);
}

bool covers_status(const proto::Lease& lease) {
  return get_range(lease).overlaps(get_status_range(lease.begin_inode_id()));
}

bool is_mergeable(const proto::AcquireRequest& request, InodeId inode_id) {
  return std::ranges::count(request.mergeable_inode_ids(), inode_id) != 0;
}

bool is_optional_name(const proto::AcquireRequest& request, const proto::Lease& lease) {
  return std::ranges::any_of(request.optional_names(), [&](const proto::Lease& name) {
    return get_range(name) == get_range(lease);
  });
}

bool is_single_key(const KeyRange& range) {
  return range == make_key_range(range.begin.inode_id, range.begin.position);
}

// Appends what remains of a required lease on a hot object. The modes are the strongest that it may
// keep on those keys.
void append_narrowed_lease(const proto::Lease& lease, LeaseMode access_mode, LeaseMode status_mode,
                           google::protobuf::RepeatedPtrField<proto::Lease>& leases) {
  const KeyRange range = get_range(lease);
  const InodeId inode_id = range.begin.inode_id;
  if (const KeyRange access = make_key_range(inode_id, kAccessPosition); range.overlaps(access)) {
    leases.Add(make_lease(access, std::min(lease.mode(), access_mode)));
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
      contention_.record_writer(inode_id, session_id, holder_count, is_leaf_directory(inode_id),
                                context_.get_runtime().get_time());
    }
  }
}

void HotObjectPolicy::record_change(SessionId session_id, const proto::ObjectChange& change) {
  if (is_hot_object_change(tables_, change)) {
    contention_.record_writer(change.inode_id(), session_id, /*holder_count=*/0,
                              is_leaf_directory(change.inode_id()),
                              context_.get_runtime().get_time());
  }
}

void HotObjectPolicy::prepare_part(SessionId session_id, const proto::ChangeSet& part) {
  if (!has_format_version(context_.get_cluster_map(), kHotFileFormatVersion)) {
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
    if (overlaps_hot_name(lease)) {
      if (is_optional_name(request, lease)) {
        continue;
      }
      if (!is_exclusive(lease.mode()) || is_single_key(get_range(lease))) {
        cooling_ids_.insert(inode_id);
      }
    }
    const bool has_hot_file = is_hot_file(inode_id);
    if (has_hot_file && covers_status(lease) && !request.accepts_hot_files()) {
      contention_.forbid_hot_state(inode_id, context_.get_runtime().get_time());
    }
    // No reader of a directory waits for these recalls, so an unreachable writer delays no path
    // walk.
    if (is_hot(lease) && !should_be_hot(inode_id)) {
      cool_object(inode_id, {.priority = UINT64_MAX});
    }
    if (!is_hot(lease)) {
      narrowed.Add(std::move(lease));
    } else if (is_mergeable(request, inode_id) && should_be_hot(inode_id)) {
      append_narrowed_lease(lease, has_hot_file ? proto::LEASE_MODE_SHARED : lease.mode(),
                            proto::LEASE_MODE_SHARED, narrowed);
    } else {
      append_narrowed_lease(
          lease, lease.mode(),
          has_hot_file || is_exclusive(lease.mode()) ? lease.mode() : proto::LEASE_MODE_NONE,
          narrowed);
    }
  }
  *request.mutable_required() = std::move(narrowed);
}

bool HotObjectPolicy::switch_objects(const RecallOrigin& origin, proto::AcquireRequest& request) {
  bool is_switched = true;
  for (const proto::Lease& lease : request.required()) {
    const InodeId inode_id = lease.begin_inode_id();
    if (!is_exclusive(lease.mode()) || !covers_status(lease)) {
      continue;
    }
    const bool is_hot = is_mergeable(request, inode_id) && should_be_hot(inode_id);
    if (is_hot == tables_.hot_objects.contains(inode_id)) {
      continue;
    }
    if (!is_hot) {
      is_switched = cool_object(inode_id, origin) && is_switched;
    } else if (recall_holders(inode_id, origin)) {
      set_hot(inode_id, true);
    } else {
      is_switched = false;
    }
  }
  narrow_request(request);
  return is_switched;
}

bool HotObjectPolicy::awaits_cooling(const proto::AcquireRequest& request) const {
  return std::ranges::any_of(request.required(), [&](const proto::Lease& lease) {
    return overlaps_hot_name(lease) ||
           (covers_status(lease) && tables_.hot_objects.contains(lease.begin_inode_id()) &&
            !should_be_hot(lease.begin_inode_id()));
  });
}

std::vector<InodeId> HotObjectPolicy::list_cooling_objects(const KeyRange& range) const {
  std::vector<InodeId> inode_ids;
  for (auto directory_id = cooling_ids_.lower_bound(range.begin.inode_id);
       directory_id != cooling_ids_.upper_bound(range.end.inode_id); ++directory_id) {
    inode_ids.push_back(*directory_id);
    for (const Key key : tables_.hot_names.list_keys(*directory_id)) {
      inode_ids.push_back(find_child(make_key_range(key.inode_id, key.position)));
    }
  }
  return inode_ids;
}

void HotObjectPolicy::adapt_recall(SessionId holder_id, LeaseLimits& limits) {
  std::vector<std::pair<InodeId, LeaseMode>> listings;
  limits.visit_limits(kAllKeys, [&](const KeyRange& range, LeaseMode limit) {
    if (!is_name_in_hot_directory(make_lease(range, limit))) {
      return;
    }
    const LeaseMode next_mode = tables_.leases.get_mode(holder_id, range.end);
    // The lookup of an absent name probably precedes its creation.
    if (is_readable(limit) ? is_exclusive(next_mode) && find_child(range) == 0
                           : is_readable(next_mode)) {
      listings.emplace_back(range.begin.inode_id, proto::LEASE_MODE_NONE);
    } else if (is_exclusive(next_mode) &&
               !is_readable(
                   tables_.leases.get_mode(holder_id, {range.begin.inode_id, kStatusPosition}))) {
      listings.emplace_back(range.begin.inode_id, limit);
    }
  });
  for (const auto& [inode_id, limit] : listings) {
    PROBE("participant.hot_listing_recalled");
    limits.add_limit(make_object_range(inode_id, kFirstEntryPosition), limit);
  }
}

void HotObjectPolicy::add_snapshots(SessionId session_id, CredentialRights rights,
                                    const WaiterClaims& claims,
                                    const proto::AcquireRequest& request,
                                    proto::AcquireReply& grant) {
  absl::btree_set<InodeId> inode_ids;
  for (const proto::Lease& lease : request.required()) {
    if (tables_.hot_objects.contains(lease.begin_inode_id()) &&
        (covers_status(lease) || !is_hot_file(lease.begin_inode_id()))) {
      inode_ids.insert(lease.begin_inode_id());
    }
  }
  for (proto::Object& object : *grant.mutable_objects()) {
    object.set_is_hot(object.has_status() && tables_.hot_objects.contains(object.inode_id()));
    if (request.accepts_hot_files() && object.access().type() == proto::FILE_TYPE_DIRECTORY &&
        tables_.hot_objects.contains(object.inode_id())) {
      inode_ids.insert(object.inode_id());
    }
  }
  for (const InodeId inode_id : inode_ids) {
    proto::StatusSnapshot& snapshot = *grant.add_snapshots();
    snapshot.set_inode_id(inode_id);
    proto::Object record;
    CHECK(tables_.objects.read_inode(inode_id, record), "hot inode_id={}", inode_id);
    snapshot.set_allocated_status(record.release_status());
    if (record.access().type() != proto::FILE_TYPE_DIRECTORY) {
      snapshot.mutable_status()->set_link_count(record.access().parent_ids_size());
    }
    for (const Key key : tables_.hot_names.list_keys(inode_id)) {
      const KeyRange name = make_key_range(inode_id, key.position);
      if (rights.may_read(record.access()) ||
          (rights.may_search(record.access()) &&
           is_optional_name(request, make_lease(name, proto::LEASE_MODE_NONE)))) {
        tables_.objects.visit_entries(name, [&](const EntryRecord& stored) {
          proto::Entry& entry = *snapshot.add_hot_entries();
          entry.set_name(std::string(stored.name));
          entry.set_child_id(stored.child_id);
          entry.set_child_type(stored.child_type);
          return true;
        });
      }
    }
    snapshot.set_has_contended_name(
        std::ranges::any_of(request.optional_names(), [&](const proto::Lease& name) {
          return name.begin_inode_id() == inode_id &&
                 claims.has_conflict(session_id, make_key_range(inode_id, name.begin_position()),
                                     proto::LEASE_MODE_SHARED);
        }));
    snapshot.set_applied_sequence(
        read_session_progress(context_.get_records(), session_id).applied_sequence);
  }
}

std::vector<InodeId> HotObjectPolicy::widen_request(SessionId session_id, CredentialRights rights,
                                                    const WaiterClaims& claims,
                                                    proto::AcquireRequest& request) const {
  widen_lookup(session_id, rights, claims, request);
  std::vector<InodeId> child_ids;
  for (const proto::Lease& name : request.optional_names()) {
    const Key key = get_range(name).begin;
    // The grant fails unless the credential can reach each required directory.
    if (proto::Object record;
        name.mode() == proto::LEASE_MODE_SHARED && tables_.hot_objects.contains(key.inode_id) &&
        tables_.hot_names.contains(key) &&
        std::ranges::count(request.required(), key.inode_id, &proto::Lease::begin_inode_id) != 0 &&
        tables_.objects.read_inode(key.inode_id, record) && rights.may_search(record.access())) {
      child_ids.push_back(find_child(make_key_range(key.inode_id, key.position)));
    }
  }
  return child_ids;
}

void HotObjectPolicy::widen_lookup(SessionId session_id, CredentialRights rights,
                                   const WaiterClaims& claims,
                                   proto::AcquireRequest& request) const {
  const auto lookup = std::ranges::find_if(request.required(), [&](const proto::Lease& lease) {
    return lease.mode() == proto::LEASE_MODE_SHARED && is_name_in_hot_directory(lease);
  });
  if (lookup == request.required().end()) {
    return;
  }
  const KeyRange name = get_range(*lookup);
  const InodeId directory_id = name.begin.inode_id;
  if (const InodeId child_id = find_child(name); child_id != 0) {
    if (!request.has_prefetch()) {
      request.mutable_prefetch()->set_mode(proto::LEASE_MODE_SHARED);
      request.mutable_prefetch()->set_record_limit(kChildRecordCount);
    }
    request.mutable_prefetch()->add_root_inode_ids(child_id);
    return;
  }
  const auto is_unclaimed = [&](const KeyRange& range, LeaseMode mode) {
    return !recalls_.overlaps_recall(session_id, range) &&
           !claims.has_conflict(session_id, range, mode);
  };
  // The kernel looks up each name before it creates it, which then needs no request.
  const KeyRange status = get_status_range(directory_id);
  if (!should_be_hot(directory_id) || !may_merge_changes(session_id, rights, directory_id) ||
      !is_unclaimed(status, proto::LEASE_MODE_SHARED) ||
      !is_unclaimed(name, proto::LEASE_MODE_EXCLUSIVE) ||
      tables_.leases.has_conflict(session_id, name, proto::LEASE_MODE_EXCLUSIVE)) {
    return;
  }
  PROBE("participant.absent_name_upgraded");
  *request.add_required() = make_lease(name, proto::LEASE_MODE_EXCLUSIVE);
  *request.add_required() = make_lease(status, proto::LEASE_MODE_SHARED);
  // A holder of the status has written here before without a pause, beside the other writers.
  if (request.accepts_hot_files() &&
      !is_readable(tables_.leases.get_mode(session_id, status.begin)) &&
      is_unclaimed(make_object_range(directory_id, kFirstEntryPosition),
                   proto::LEASE_MODE_EXCLUSIVE)) {
    require_unheld_names(session_id, rights, directory_id, request);
  }
}

void HotObjectPolicy::require_unheld_names(SessionId session_id, CredentialRights rights,
                                           InodeId directory_id,
                                           proto::AcquireRequest& request) const {
  const KeyRange entries = make_object_range(directory_id, kFirstEntryPosition);
  size_t segment_count = tables_.leases.get_options().step_segment_count;
  // Other sessions' path walks need the names of subdirectories.
  if (proto::Object record;
      !tables_.objects.read_inode(directory_id, record) || !rights.may_read(record.access()) ||
      record.status().subdirectory_count() != 0 ||
      record.status().entry_count() > kMaxWidenedEntryCount ||
      !tables_.leases.is_grantable(session_id, entries, proto::LEASE_MODE_SHARED, segment_count)) {
    return;
  }
  PROBE("participant.unheld_names_granted");
  RangeMap<bool> held_keys;
  for (const Key key : tables_.hot_names.list_keys(directory_id)) {
    held_keys.assign_value(make_key_range(directory_id, key.position), true);
  }
  tables_.leases.visit_conflicts(
      session_id, entries, proto::LEASE_MODE_EXCLUSIVE,
      [&](SessionId, const KeyRange& run) { held_keys.assign_value(run, true); });
  held_keys.visit_runs(entries, [&](const KeyRange& run, bool is_held) {
    if (!is_held) {
      *request.add_required() = make_lease(run, proto::LEASE_MODE_EXCLUSIVE);
    }
  });
}

InodeId HotObjectPolicy::find_child(const KeyRange& name) const {
  InodeId child_id = 0;
  tables_.objects.visit_entries(name, [&](const EntryRecord& entry) {
    child_id = entry.child_id;
    return false;
  });
  return child_id;
}

bool HotObjectPolicy::is_name_in_hot_directory(const proto::Lease& lease) const {
  return lease.begin_position() >= kFirstEntryPosition && is_single_key(get_range(lease)) &&
         tables_.hot_objects.contains(lease.begin_inode_id());
}

bool HotObjectPolicy::is_file(InodeId inode_id) const {
  proto::Object record;
  return tables_.objects.read_inode(inode_id, record) &&
         record.access().type() != proto::FILE_TYPE_DIRECTORY;
}

bool HotObjectPolicy::is_leaf_directory(InodeId inode_id) const {
  proto::Object record;
  return tables_.objects.read_inode(inode_id, record) &&
         record.access().type() == proto::FILE_TYPE_DIRECTORY &&
         record.status().subdirectory_count() == 0;
}

bool HotObjectPolicy::is_hot_file(InodeId inode_id) const {
  return tables_.hot_objects.contains(inode_id) && is_file(inode_id);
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
         (record.access().type() == proto::FILE_TYPE_DIRECTORY
              ? rights.authorize_entry_change(record.access()).has_value()
              : rights.may_write(record.access()));
}

bool HotObjectPolicy::should_be_hot(InodeId inode_id) const {
  const TimePoint now = context_.get_runtime().get_time();
  proto::Object record;
  const bool is_hot = tables_.hot_objects.contains(inode_id);
  // A new leader has not seen the requests that made the object hot.
  const bool is_contended =
      contention_.is_hot(inode_id, now) || (is_hot && now - term_start_time_ <= kHotTimeout);
  if (contention_.is_hot_state_forbidden(inode_id, now) || cooling_ids_.contains(inode_id) ||
      !(is_hot || is_contended) || !tables_.objects.read_inode(inode_id, record)) {
    return false;
  }
  const auto& parent_ids = record.access().parent_ids();
  if (record.access().type() == proto::FILE_TYPE_DIRECTORY) {
    return is_contended && !parent_ids.empty();
  }
  // The readers of a file that has just been replaced must not wait for recalls.
  if (parent_ids.empty()) {
    return is_hot;
  }
  return (is_contended || find_hot_parent(inode_id, record) != 0) &&
         std::cmp_less(parent_ids.size(), kMaxHotLinkCount) &&
         has_format_version(context_.get_cluster_map(), kHotFileFormatVersion);
}

bool HotObjectPolicy::overlaps_hot_name(const proto::Lease& lease) const {
  return tables_.hot_objects.contains(lease.begin_inode_id()) &&
         std::ranges::any_of(tables_.hot_names.list_keys(lease.begin_inode_id()),
                             [&](Key key) { return get_range(lease).contains(key); });
}

InodeId HotObjectPolicy::find_hot_parent(InodeId inode_id, const proto::Object& record) const {
  InodeId previous_id = 0;
  for (const InodeId parent_id : record.access().parent_ids()) {
    if (std::exchange(previous_id, parent_id) != parent_id &&
        tables_.hot_objects.contains(parent_id) &&
        std::ranges::any_of(tables_.hot_names.list_keys(parent_id), [&](Key key) {
          return find_child(make_key_range(parent_id, key.position)) == inode_id;
        })) {
      return parent_id;
    }
  }
  return 0;
}

bool HotObjectPolicy::cool_object(InodeId inode_id, const RecallOrigin& origin) {
  if (proto::Object record; tables_.objects.read_inode(inode_id, record)) {
    if (const InodeId parent_id = find_hot_parent(inode_id, record); parent_id != 0) {
      cooling_ids_.insert(parent_id);
      if (!recall_holders(parent_id, origin)) {
        return false;
      }
      set_hot(parent_id, false);
    }
  }
  if (!recall_holders(inode_id, origin)) {
    return false;
  }
  set_hot(inode_id, false);
  return true;
}

bool HotObjectPolicy::recall_holders(InodeId inode_id, const RecallOrigin& origin) {
  const KeyRange range =
      is_file(inode_id) ? make_attribute_range(inode_id) : get_status_range(inode_id);
  LimitsByHolder holders;
  tables_.leases.visit_conflicts(lease::kNoSessionId, range, proto::LEASE_MODE_EXCLUSIVE,
                                 [&](SessionId holder_id, const KeyRange& run) {
                                   holders[holder_id].add_limit(run, proto::LEASE_MODE_NONE);
                                 });
  for (const auto& [holder_id, limits] : holders) {
    recalls_.share_or_start_recall(holder_id, limits, origin);
  }
  return holders.empty();
}

void HotObjectPolicy::set_hot(InodeId inode_id, bool is_hot) {
  tables_.hot_objects.set_marker(inode_id, is_hot);
  if (is_hot_file(inode_id)) {
    PROBE("participant.file_became_hot");
  } else if (is_hot) {
    PROBE("participant.directory_became_hot");
  } else {
    PROBE("participant.object_cooled");
    tables_.hot_names.remove_keys(inode_id);
    cooling_ids_.erase(inode_id);
  }
}

}  // namespace epochfs::server
