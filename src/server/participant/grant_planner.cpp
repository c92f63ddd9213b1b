#include "server/participant/grant_planner.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "model/known_objects.h"
#include "model/limits.h"

namespace epochfs::server {
namespace {

// Required entry ranges are shortened beyond this, which leaves records for the remaining ranges.
constexpr uint64_t kRequiredRecordLimit = kMaxGrantRecordCount / 2;
constexpr uint64_t kMaxRequiredBytes = 32 * kMiB;
// The entries of a larger directory are granted only when required or prefetched. Otherwise one
// lookup by each of many clients would make the shard list the directory for every one of them.
constexpr uint64_t kMaxDesiredEntryCount = 4096;
// A longer gap is probably the unused rest of a writer's fresh ids, so it is not recalled.
constexpr uint64_t kMaxRecalledGapIdCount = 256;

// The parts of an object that are granted or skipped as a whole.
struct ObjectParts {
  explicit ObjectParts(InodeId inode_id)
      : access(make_key_range(inode_id, kAccessPosition)),
        status{{inode_id, kStatusPosition}, {inode_id, kFirstEntryPosition}},
        entries(make_object_range(inode_id, kFirstEntryPosition)) {}

  KeyRange access;
  KeyRange status;
  KeyRange entries;
};

bool is_single_entry_key(const KeyRange& range) {
  return range.begin.position >= kFirstEntryPosition &&
         range == make_key_range(range.begin.inode_id, range.begin.position);
}

bool requires_single_entry(const proto::AcquireRequest& request, InodeId directory_id) {
  return std::ranges::any_of(request.required(), [&](const proto::Lease& lease) {
    return lease.begin_inode_id() == directory_id && is_single_entry_key(get_range(lease));
  });
}

bool requires_exclusive_access(const proto::AcquireRequest& request, InodeId inode_id) {
  return std::ranges::any_of(request.required(), [&](const proto::Lease& lease) {
    return is_exclusive(lease.mode()) && get_range(lease).begin == Key{inode_id, kAccessPosition};
  });
}

bool is_unleased_orphan(const GrantPlanner::Inputs& inputs, InodeId inode_id) {
  proto::Object record;
  return inputs.tables.leases.get_mode(inputs.session_id, {inode_id, kAccessPosition}) ==
             proto::LEASE_MODE_NONE &&
         inputs.tables.objects.read_inode(inode_id, record) &&
         record.access().parent_ids().empty() && inode_id != kRootInodeId;
}

}  // namespace

Result<void> GrantPlanner::plan_grant(const proto::AcquireRequest& request) {
  draft_.limit_optional_records(request.optional_limit_bytes());
  spares_readers_ = request.prefetch().speculation().spares_readers();
  for (const proto::Lease& lease : request.required()) {
    RETURN_IF_ERROR(add_required_range(request, lease));
    if (draft_.get_size_bytes() > kMaxRequiredBytes) {
      return make_error(std::errc::argument_list_too_long,
                        "the required ranges hold more than {} bytes", kMaxRequiredBytes);
    }
  }
  for (const proto::Lease& lease : request.desired()) {
    if (inputs_.tables.inode_ids.is_allocated(lease.begin_inode_id()) &&
        is_optional_object_reachable(lease.begin_inode_id())) {
      add_desired_range(
          get_range(lease), lease.mode(),
          inputs_.ignores_holders && request.prefetch().speculation().follows_listing());
    }
  }
  if (request.prefetch().has_known_objects()) {
    add_known_objects(request.prefetch());
    add_gaps();
  }
  if (!request.prefetch().root_inode_ids().empty()) {
    add_prefetch(request.prefetch());
    add_gaps();
  }
  return {};
}

Result<void> GrantPlanner::add_required_range(const proto::AcquireRequest& request,
                                              const proto::Lease& lease) {
  const KeyRange range = get_range(lease);
  const InodeId inode_id = range.begin.inode_id;
  if (inputs_.paths != nullptr && !inputs_.paths->is_reachable(inode_id)) {
    if (request.distinguishes_orphans() && is_unleased_orphan(inputs_, inode_id)) {
      return make_error(std::errc::identifier_removed,
                        "inode_id={} has no link, and session_id={} no lease on it", inode_id,
                        inputs_.session_id);
    }
    return make_error(std::errc::permission_denied,
                      "the credential may not search a path to inode_id={}", inode_id);
  }
  const proto::Object* object = draft_.load_object(inode_id);
  if (range.overlaps(ObjectParts(inode_id).entries) && !may_list(object)) {
    if (!inputs_.rights.may_search(object->access()) || !requires_single_entry(request, inode_id)) {
      return make_error(std::errc::permission_denied,
                        "the credential may not read the entries of inode_id={}", inode_id);
    }
    if (!is_single_entry_key(range)) {
      return {};  // The range only widens a lookup, which succeeds without it.
    }
  }
  // Renaming or unlinking an object needs no permission on it, and also requires its access key.
  if (object != nullptr && is_exclusive(lease.mode()) &&
      !inputs_.rights.may_write(object->access()) &&
      !requires_exclusive_access(request, inode_id)) {
    return make_error(std::errc::permission_denied, "the credential may not write to inode_id={}",
                      inode_id);
  }
  draft_.add_range(range, limit_edge_backing(inode_id, object, lease.mode()),
                   std::max<uint64_t>(get_remaining_count(kRequiredRecordLimit), 1));
  return {};
}

void GrantPlanner::add_desired_range(const KeyRange& range, LeaseMode mode, bool ignores_holders) {
  if (get_remaining_count(inputs_.record_limit) == 0) {
    return;
  }
  const proto::Object* object = draft_.load_object(range.begin.inode_id);
  mode = limit_optional_mode(range.begin.inode_id, object, mode);
  const ObjectParts parts(range.begin.inode_id);
  const bool includes_entries =
      may_list(object) && (object == nullptr || is_single_entry_key(range) ||
                           object->status().entry_count() <= kMaxDesiredEntryCount);
  for (const KeyRange& part :
       {parts.access, parts.status, includes_entries ? parts.entries : KeyRange{}}) {
    const KeyRange overlap{std::max(part.begin, range.begin), std::min(part.end, range.end)};
    const uint64_t remaining_count = get_remaining_count(inputs_.record_limit);
    if (!overlap.is_empty() && remaining_count > 0 &&
        is_available(overlap, mode, ignores_holders)) {
      draft_.add_range(overlap, mode, remaining_count - 1);
    }
  }
}

void GrantPlanner::add_known_objects(const proto::Prefetch& prefetch) {
  const uint64_t record_limit = std::min<uint64_t>(inputs_.record_limit, prefetch.record_limit());
  uint64_t examined_count = 0;
  for (const KnownObject& known : decode_known_objects(prefetch.known_objects())) {
    const uint64_t remaining_count = get_remaining_count(record_limit);
    if (remaining_count == 0 || ++examined_count > record_limit) {
      return;
    }
    const InodeId inode_id = known.inode_id;
    const proto::Object* object =
        inputs_.tables.inode_ids.is_allocated(inode_id) && is_optional_object_reachable(inode_id)
            ? draft_.load_object(inode_id)
            : nullptr;
    // A lease would keep an orphan allocated.
    const bool is_linked = object != nullptr && !object->access().parent_ids().empty();
    // Only its record tells the client that an object is hot.
    draft_.add_known_object(inode_id, is_linked && !inputs_.tables.hot_objects.contains(inode_id) &&
                                          make_known_object(inode_id, object->status()) == known);
    if (is_linked) {
      add_prefetched_object(prefetch, inode_id, *object, remaining_count - 1);
    }
  }
}

void GrantPlanner::add_prefetch(const proto::Prefetch& prefetch) {
  PrefetchWalk walk{.prefetch = prefetch,
                    .record_limit = std::min(inputs_.record_limit,
                                             draft_.get_record_count() + prefetch.record_limit())};
  InodeId parent_id = 0;
  uint32_t root_count = 0;
  for (const InodeId inode_id : prefetch.root_inode_ids()) {
    if (const proto::Object* root = draft_.load_object(inode_id);
        root != nullptr && !root->access().parent_ids().empty() &&
        std::exchange(parent_id, root->access().parent_ids(0)) != root->access().parent_ids(0)) {
      visit_descendants(walk);
    }
    if (walk.is_full || draft_.is_full() || ++root_count > kMaxGrantRecordCount) {
      return;
    }
    // A draft with another writer's access key only selects recalls, so it needs no verdict.
    if (is_optional_object_reachable(inode_id) ||
        (inputs_.ignores_holders &&
         inputs_.tables.leases.has_conflict(inputs_.session_id,
                                            make_key_range(inode_id, kAccessPosition),
                                            proto::LEASE_MODE_SHARED))) {
      visit_object(walk, inode_id);
    }
  }
  visit_descendants(walk);
}

void GrantPlanner::visit_descendants(PrefetchWalk& walk) {
  std::ranges::reverse(walk.directories);
  while (!walk.directories.empty() && !walk.is_full) {
    const proto::Object& directory = *walk.directories.back();
    walk.directories.pop_back();
    const auto earlier_count = std::ssize(walk.directories);
    for (const proto::Entry& entry : directory.entries()) {
      visit_object(walk, entry.child_id());
    }
    std::reverse(walk.directories.begin() + earlier_count, walk.directories.end());
  }
}

void GrantPlanner::visit_object(PrefetchWalk& walk, InodeId inode_id) {
  // An object that is not available adds no record, but costs as much to read.
  walk.is_full =
      walk.is_full || get_remaining_count(walk.record_limit) == 0 ||
      walk.visited_ids.size() >= std::min(walk.prefetch.record_limit(), kMaxGrantRecordCount);
  if (walk.is_full || !inputs_.tables.inode_ids.is_allocated(inode_id) ||
      (inputs_.paths != nullptr && !inputs_.paths->is_unchanged(inode_id)) ||
      !walk.visited_ids.insert(inode_id).second) {
    return;
  }
  const proto::Object* object = draft_.load_object(inode_id);
  if (object == nullptr) {
    return;
  }
  const uint64_t entry_limit = get_remaining_count(walk.record_limit) - 1;
  const uint64_t entry_count = object->status().entry_count();
  const bool would_split_small_directory =
      entry_count > entry_limit && entry_count <= GrantDraft::kSmallDirectoryEntryCount;
  if ((walk.visited_ids.size() == 1 || !would_split_small_directory) &&
      add_prefetched_object(walk.prefetch, inode_id, *object, entry_limit) &&
      !object->entries().empty() && inputs_.rights.may_search(object->access())) {
    walk.directories.push_back(object);
  }
}

bool GrantPlanner::add_prefetched_object(const proto::Prefetch& prefetch, InodeId inode_id,
                                         const proto::Object& object, uint64_t entry_limit) {
  const bool is_directory = object.access().type() == proto::FILE_TYPE_DIRECTORY;
  LeaseMode content_mode = limit_optional_mode(inode_id, &object, prefetch.mode());
  LeaseMode access_mode = content_mode;
  if (prefetch.is_directories_only() && is_exclusive(content_mode)) {
    access_mode = is_directory ? proto::LEASE_MODE_PINNED : proto::LEASE_MODE_SHARED;
    content_mode = is_directory ? content_mode : proto::LEASE_MODE_SHARED;
  }
  const KeyRange whole_range = make_object_range(inode_id);
  if (access_mode == content_mode && may_list(&object) &&
      is_available(whole_range, content_mode, inputs_.ignores_holders)) {
    draft_.add_range(whole_range, content_mode, entry_limit);
    return true;
  }

  // A path walk through a directory needs only its access; any other use needs the status too.
  const ObjectParts parts(inode_id);
  access_mode = choose_prefetch_mode(parts.access, access_mode);
  const LeaseMode status_mode = choose_prefetch_mode(parts.status, content_mode);
  if (!is_readable(access_mode) || (!is_directory && !is_readable(status_mode))) {
    return false;
  }
  draft_.add_range(parts.access, access_mode, 0);
  if (is_readable(status_mode)) {
    draft_.add_range(parts.status, status_mode, 0);
  }
  const LeaseMode entries_mode =
      choose_prefetch_mode(parts.entries, std::max(status_mode, proto::LEASE_MODE_SHARED));
  if (!is_readable(entries_mode) || !may_list(&object)) {
    return false;
  }
  draft_.add_range(parts.entries, entries_mode, entry_limit);
  return true;
}

void GrantPlanner::add_gaps() {
  std::vector<std::pair<KeyRange, LeaseMode>> runs;
  draft_.get_modes().visit_runs(
      kAllKeys, [&](const KeyRange& run, LeaseMode mode) { runs.emplace_back(run, mode); });
  for (size_t index = 1; index + 1 < runs.size(); ++index) {
    const KeyRange& gap = runs[index].first;
    const LeaseMode mode = runs[index - 1].second;
    if (runs[index].second != proto::LEASE_MODE_NONE || runs[index + 1].second != mode ||
        gap.begin.position != 0 || gap.end.position != 0 ||
        (mode == proto::LEASE_MODE_EDGE_BACKED && inputs_.rights.is_restricted())) {
      continue;
    }
    const bool is_short = gap.end.inode_id - gap.begin.inode_id <= kMaxRecalledGapIdCount;
    if (!inputs_.tables.objects.has_inode_in_range(gap.begin.inode_id, gap.end.inode_id) &&
        is_available(gap, mode, inputs_.ignores_holders && is_short)) {
      draft_.add_vacant_range(gap, mode);
    }
  }
}

bool GrantPlanner::is_available(const KeyRange& range, LeaseMode mode, bool ignores_holders) {
  const SessionId session_id = inputs_.session_id;
  const bool is_in_hot_object = range.end > Key{range.begin.inode_id, kStatusPosition} &&
                                inputs_.tables.hot_objects.contains(range.begin.inode_id);
  return !is_in_hot_object && !inputs_.recalls.overlaps_recall(session_id, range) &&
         !inputs_.claims.has_conflict(session_id, range, mode) &&
         (ignores_holders
              ? !(spares_readers_ && has_several_holders(range, mode))
              : inputs_.tables.leases.is_grantable(session_id, range, mode, segment_budget_));
}

bool GrantPlanner::has_several_holders(const KeyRange& range, LeaseMode mode) const {
  size_t holder_count = 0;
  inputs_.tables.leases.visit_conflicts(inputs_.session_id,
                                        make_key_range(range.begin.inode_id, range.begin.position),
                                        mode, [&](SessionId, const KeyRange&) { ++holder_count; });
  return holder_count > 1;
}

LeaseMode GrantPlanner::choose_prefetch_mode(const KeyRange& range, LeaseMode mode) {
  for (const LeaseMode candidate : {mode, proto::LEASE_MODE_SHARED}) {
    if (is_available(range, candidate, inputs_.ignores_holders)) {
      return candidate;
    }
  }
  return proto::LEASE_MODE_NONE;
}

LeaseMode GrantPlanner::limit_optional_mode(InodeId inode_id, const proto::Object* object,
                                            LeaseMode mode) const {
  if (object != nullptr && is_exclusive(mode) && !inputs_.rights.may_write(object->access())) {
    return proto::LEASE_MODE_SHARED;
  }
  return limit_edge_backing(inode_id, object, mode);
}

bool GrantPlanner::is_optional_object_reachable(InodeId inode_id) const {
  return inputs_.paths == nullptr ||
         (inputs_.paths->is_reachable(inode_id) && inputs_.paths->is_unchanged(inode_id));
}

bool GrantPlanner::may_list(const proto::Object* object) const {
  return object == nullptr || object->access().type() != proto::FILE_TYPE_DIRECTORY ||
         inputs_.rights.may_read(object->access());
}

LeaseMode GrantPlanner::limit_edge_backing(InodeId inode_id, const proto::Object* object,
                                           LeaseMode mode) const {
  if (mode != proto::LEASE_MODE_EDGE_BACKED) {
    return mode;
  }
  const bool is_lowered = (object == nullptr && inputs_.rights.is_restricted()) ||
                          inputs_.contention.is_shared(inode_id, inputs_.session_id, inputs_.now);
  return is_lowered ? proto::LEASE_MODE_EXCLUSIVE : mode;
}

uint64_t GrantPlanner::get_remaining_count(uint64_t record_limit) const {
  if (draft_.is_full()) {
    return 0;
  }
  return record_limit - std::min(record_limit, draft_.get_record_count());
}

}  // namespace epochfs::server
