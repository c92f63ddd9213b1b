#include "server/participant/request_form.h"

#include <cerrno>
#include <string_view>

#include "model/lease_mode.h"
#include "model/limits.h"

namespace epochfs::server {
namespace {

constexpr std::errc kInvalid = std::errc::invalid_argument;
constexpr int kMaxRequiredRangeCount = 8192;
constexpr int kMaxMergeableInodeCount = 256;
constexpr int kMaxRangeCount = kMaxGrantRecordCount;

Result<void> check_range_count(std::string_view field_name, int range_count, int limit) {
  if (range_count > limit) {
    return make_error(std::errc::argument_list_too_long, "{} has {} elements, the limit is {}",
                      field_name, range_count, limit);
  }
  return {};
}

Result<void> check_requested_lease(const proto::Lease& lease) {
  const KeyRange range = get_range(lease);
  if (range.is_empty() || !make_object_range(range.begin.inode_id).contains(range)) {
    return make_error(kInvalid, "range ({}, {})..({}, {}) is empty or not within one object",
                      range.begin.inode_id, range.begin.position, range.end.inode_id,
                      range.end.position);
  }
  if (!is_readable(lease.mode()) || !proto::LeaseMode_IsValid(lease.mode())) {
    return make_error(kInvalid, "mode={} cannot be requested", static_cast<int>(lease.mode()));
  }
  return {};
}

Result<void> check_acquire(const proto::AcquireRequest& request,
                           const InodeIdAllocator& inode_ids) {
  RETURN_IF_ERROR(check_range_count("required", request.required_size(), kMaxRequiredRangeCount));
  RETURN_IF_ERROR(check_range_count("desired", request.desired_size(), kMaxRangeCount));
  RETURN_IF_ERROR(check_range_count("mergeable_inode_ids", request.mergeable_inode_ids_size(),
                                    kMaxMergeableInodeCount));
  RETURN_IF_ERROR(
      check_range_count("status_read_ids", request.status_read_ids_size(), kMaxStatusReadCount));
  RETURN_IF_ERROR(check_range_count("entry_hints", request.entry_hints_size(), kMaxEntryHintCount));
  RETURN_IF_ERROR(check_range_count("committed_status_ids", request.committed_status_ids_size(),
                                    kMaxRangeCount));
  RETURN_IF_ERROR(check_range_count("traversed_directory_ids",
                                    request.prefetch().speculation().traversed_directory_ids_size(),
                                    kMaxTraversedDirectoryCount));
  RETURN_IF_ERROR(check_range_count(
      "known_objects", request.prefetch().known_objects().inode_id_deltas_size(), kMaxRangeCount));
  for (const proto::Lease& lease : request.required()) {
    RETURN_IF_ERROR(check_requested_lease(lease));
    if (!inode_ids.is_allocated(lease.begin_inode_id())) {
      return make_error(static_cast<std::errc>(ESTALE), "this shard never allocated inode_id={}",
                        lease.begin_inode_id());
    }
  }
  for (const proto::Lease& lease : request.desired()) {
    RETURN_IF_ERROR(check_requested_lease(lease));
  }
  const LeaseMode prefetch_mode = request.prefetch().mode();
  if ((!request.prefetch().root_inode_ids().empty() || request.prefetch().has_known_objects()) &&
      (!is_readable(prefetch_mode) || !proto::LeaseMode_IsValid(prefetch_mode))) {
    return make_error(kInvalid, "mode={} cannot be prefetched", static_cast<int>(prefetch_mode));
  }
  return {};
}

Result<void> check_relinquish(const proto::RelinquishRequest& request,
                              const InodeIdAllocator& inode_ids) {
  RETURN_IF_ERROR(
      check_range_count("unwatched_inode_ids", request.unwatched_inode_ids_size(), kMaxRangeCount));
  if (const proto::WatchUpdate& update = request.awaited_update();
      request.has_awaited_update() && (!inode_ids.is_allocated(update.inode_id()) ||
                                       (update.kind() != proto::WatchUpdate::KIND_SIZE &&
                                        update.kind() != proto::WatchUpdate::KIND_ACCESS))) {
    return make_error(kInvalid, "an update of kind={} for inode_id={} cannot be awaited",
                      static_cast<int>(update.kind()), update.inode_id());
  }
  for (const proto::Lease& limit : request.limits()) {
    if (limit.mode() != proto::LEASE_MODE_NONE && limit.mode() != proto::LEASE_MODE_SHARED &&
        limit.mode() != proto::LEASE_MODE_PINNED) {
      return make_error(kInvalid, "limit mode={} is not NONE, SHARED or PINNED",
                        static_cast<int>(limit.mode()));
    }
  }
  return {};
}

}  // namespace

Result<void> check_shard_request_form(const proto::ShardRequest& request,
                                      const InodeIdAllocator& inode_ids) {
  if (request.session_id() == 0 || request.body_case() == proto::ShardRequest::BODY_NOT_SET) {
    return make_error(kInvalid, "request with session_id={} has no session or no known body",
                      request.session_id());
  }
  RETURN_IF_ERROR(check_acquire(request.acquire(), inode_ids));
  RETURN_IF_ERROR(check_relinquish(request.relinquish(), inode_ids));
  RETURN_IF_ERROR(
      check_range_count("inode_ids", request.open_files().inode_ids_size(), kMaxRangeCount));
  return check_range_count("ranges", request.read_blocks().ranges_size(), kMaxRangeCount);
}

proto::PeerReply make_shard_request_failure(const Error& error) {
  proto::PeerReply reply;
  reply.mutable_failure()->set_error_number(static_cast<int>(error.code));
  reply.mutable_failure()->set_message(error.message);
  return reply;
}

}  // namespace epochfs::server
