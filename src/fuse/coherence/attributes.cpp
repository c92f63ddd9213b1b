// Attribute replies and their timeouts, and the refresh of the kernel's copy.
//
// The kernel ignores the attributes in a reply if anything updated or invalidated the inode after
// the request began, and the system call continues with the old copy. A read then misses appended
// data or returns zeros for removed data, and a permission check uses the old mode. No notification
// sets attributes. So after another client has changed them, the daemon itself calls stat on the
// inode and reads the kernel's copy back, before it answers a request that depends on that copy.

#include <algorithm>
#include <functional>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"
#include "model/posix_acl.h"

namespace epochfs::fuse {
namespace {

// A write or truncation makes the kernel ignore all sizes while it waits for the page of a READ. So
// a READ stops waiting after this many refreshes that the kernel ignored for no other reason.
constexpr uint8_t kMaxIgnoredRefreshCount = 3;
constexpr uint8_t kRefreshImpossible = UINT8_MAX;
// The thread of a refresh can also wait for the extension itself: for its locked page, or for a
// write-back that it delays. So an extension waits only for this many polls that find that thread
// asleep, or for kMaxExtensionPollCount / kUnblockedPollWeight if no fill can be blocking that
// thread.
constexpr uint16_t kMaxExtensionPollCount = 500;
constexpr uint16_t kUnblockedPollWeight = 10;

KernelAttributes make_kernel_attributes(const proto::Access& access, uint64_t size_bytes) {
  return {access.type() == proto::FILE_TYPE_REGULAR ? size_bytes : 0, access.mode(),
          access.user_id(), access.group_id()};
}

KernelAttributes make_kernel_attributes(const client::InodeView& view) {
  return make_kernel_attributes(*view.access, view.get_size_bytes());
}

uint32_t hash_acl(const proto::Access& access) {
  const proto::ExtendedAttribute* acl = find_extended_attribute(access, kAccessAclName);
  return acl == nullptr ? 0 : static_cast<uint32_t>(std::hash<std::string>()(acl->value()));
}

bool has_other_acl_or_owner(const KernelInode& inode, const proto::Access& access) {
  return inode.is_reported &&
         (inode.acl_hash != hash_acl(access) || inode.reported.user_id != access.user_id() ||
          inode.reported.group_id != access.group_id());
}

}  // namespace

bool Coherence::is_file_open(InodeId inode_id) {
  const KernelInode* inode = inodes_.find_inode(inode_id);
  return inode != nullptr && inode->open_count != 0;
}

// Whether the page cache depends on the kernel's copy of the size. Only a lease keeps that current.
bool Coherence::is_size_in_use(InodeId inode_id) {
  const KernelInode* inode = inodes_.find_inode(inode_id);
  return inode != nullptr && !inode->is_directory &&
         (may_be_open(*inode) || inode->has_pages || find_activity(inode_id) != nullptr);
}

// Whether a snapshot can answer the GETATTR. That of an open precedes uses of the kernel's size.
Result<bool> Coherence::is_status_lease_optional(Request& request, client::Operation& operation,
                                                 InodeId inode_id) {
  const KernelInode* inode = inodes_.find_inode(inode_id);
  if (inode != nullptr && inode->is_directory) {
    return true;
  }
  if (inode == nullptr || !inode->are_permissions_confirmed || is_size_in_use(inode_id) ||
      operation.peek_attributes(inode_id)) {
    return false;
  }
  ASSIGN_OR_RETURN(const SystemCall call, read_system_call(request));
  return call.is_stat;
}

Result<AttributeReply> Coherence::get_attributes(Request& request, client::Operation& operation,
                                                 InodeId inode_id, bool has_file_handle) {
  const bool is_own = own_call_count_ != 0 && kernel_.is_own_thread(request.thread_id);
  if (Activity* activity = find_activity(inode_id); activity != nullptr && !is_own) {
    // A GETATTR with a file handle precedes each read from the page cache.
    if (has_file_handle && activity->blocks_reads()) {
      return postpone_request(request, activity->waiters);
    }
    RETURN_IF_ERROR(pass_fence(request, inode_id));
  }
  ASSIGN_OR_RETURN(const bool is_lease_optional,
                   is_status_lease_optional(request, operation, inode_id));
  operation.set_status_lease_optional(is_lease_optional);
  client::InodeView view{.inode_id = inode_id,
                         .status = is_own ? find_committed_status(operation, inode_id) : nullptr,
                         .is_status_leased = false};
  if (view.status != nullptr) {
    ASSIGN_OR_RETURN(view.access, operation.get_access(inode_id));
  } else {
    ASSIGN_OR_RETURN(view, operation.get_access_attributes(inode_id));
  }
  // A current snapshot costs a round trip, which a path walk does not need.
  // A GETATTR with a file handle is no stat, and uses only the size.
  if (!view.is_status_leased && !is_own && !has_file_handle &&
      (request.needs_current_status || !kernel_.is_checking_permission(request.thread_id))) {
    request.needs_current_status = true;
    ASSIGN_OR_RETURN(view, operation.get_attributes(inode_id));
  }
  if (KernelInode* inode = inodes_.find_inode(inode_id); inode != nullptr && is_own) {
    // After a wait, the fills may have lost their lease. They start another refresh.
    Activity* activity = find_activity(inode_id);
    if (activity != nullptr &&
        would_truncate_fill(view, /*skips_ready=*/activity->is_refreshing && !request.is_held)) {
      return make_error(std::errc::device_or_resource_busy, "inode_id={} has a held fill",
                        inode_id);
    }
    if (activity != nullptr) {
      activity->is_refresh_answered = activity->is_refreshing;
      activity->refresh_thread_id = request.thread_id;
    }
    record_attributes(*inode, view);
  } else if (inode != nullptr && is_lease_optional && !view.is_status_leased &&
             inode->is_reported && !has_access_changed(request, inode_id, *view.access)) {
    record_attributes(*inode, view);  // The next open confirms the size.
  } else {
    RETURN_IF_ERROR(open_unreachable_inode(request, inode_id));
    RETURN_IF_ERROR(confirm_attributes(request, operation, view));
  }
  if (request.is_held && !is_own) {
    record_reply(request, 0, inode_id);
  }
  return AttributeReply{view, choose_attribute_timeout(request, view, begin_lease_timeout())};
}

Result<client::InodeView> Coherence::set_attributes(Request& request, client::Operation& operation,
                                                    InodeId inode_id,
                                                    const client::AttributeChanges& changes) {
  compare_attributes(operation, inode_id);
  ASSIGN_OR_RETURN(const client::InodeView view, operation.set_attributes(inode_id, changes));
  request.is_written = true;
  if (KernelInode* inode = inodes_.find_inode(inode_id)) {
    ++inode->change_count;
    inode->reported = make_kernel_attributes(view);  // The kernel never ignores this reply.
    inode->min_size_bytes = std::min(inode->min_size_bytes, inode->reported.size_bytes);
    inode->access_sequence = last_sequence_;
  }
  return view;
}

AttributeReply Coherence::make_setattr_reply(const Request& request,
                                             const client::InodeView& view) {
  if (KernelInode* inode = inodes_.find_inode(view.inode_id)) {
    record_attributes(*inode, view);
    if (request.is_truncation && request.thread_id == 0) {  // No fill can wait for that thread.
      inode->unapplied_size_bytes = view.get_size_bytes();
      inode->is_size_confirmed = false;
    }
  }
  record_reply(request, 0, view.inode_id);
  return AttributeReply{view, choose_attribute_timeout(request, view, begin_lease_timeout())};
}

// The kernel then only marks them invalid and keeps their version, so a thread that applies an
// earlier reply late would make the old ones valid again. A notification advances the version.
void Coherence::record_implicit_change(const Request& request, InodeId inode_id) {
  KernelInode* inode = inodes_.find_inode(inode_id);
  const std::optional<pid_t> thread_id =
      inode == nullptr ? std::nullopt : std::exchange(inode->attribute_thread_id, std::nullopt);
  if (thread_id && (*thread_id == 0 || *thread_id != request.thread_id)) {
    invalidate_attributes(inode_id);
  }
}

bool Coherence::may_check_permission(const SystemCall& call, const KernelInode& inode) const {
  return call.kind == SystemCallKind::kUnknown || call.kind == SystemCallKind::kRunning ||
         (call.is_lock_free && (inode.is_directory || !call.is_stat)) ||
         kernel_.is_checking_permission(call.thread_id);
}

// A permission check reads the mode, then requests the ACL, and then reads the group. Parts of two
// states can allow what neither state does, so the call restarts if they have changed in between.
Result<void> Coherence::prepare_acl_reply(Request& request, const client::Operation& operation,
                                          InodeId inode_id, const proto::Access& access) {
  KernelInode* inode = inodes_.find_inode(inode_id);
  if (inode == nullptr) {
    return {};
  }
  const bool is_change_unconfirmed = !inode->are_permissions_confirmed &&
                                     inode->acl_sequence != 0 &&
                                     inode->acl_sequence == inode->access_sequence;
  if (has_other_acl_or_owner(*inode, access) || inode->acl_sequence >= request.arrival_sequence ||
      is_change_unconfirmed) {
    ASSIGN_OR_RETURN(const SystemCall call, read_system_call(request));
    // An unknown call may be an fgetxattr, which refreshes no attributes and would fail for ever.
    if (call.kind == SystemCallKind::kUnknown ? operation.has_waited()
                                              : may_check_permission(call, *inode)) {
      PROBE("fuse.permission_check_restarted");
      return make_error(std::errc{ESTALE}, "the permissions of inode_id={} have changed", inode_id);
    }
  }
  inode->has_attributes = true;
  record_reply(request, 0, inode_id);
  return {};
}

// setattr_prepare checks the cached owner even after an invalidation. Only a chown of a file sends
// a request before that: the GETXATTR for its capabilities.
Result<void> Coherence::confirm_owner(Request& request, client::Operation& operation,
                                      InodeId inode_id) {
  ASSIGN_OR_RETURN(const proto::Access* access, operation.get_access(inode_id));
  if (!has_access_changed(request, inode_id, *access)) {
    return {};
  }
  ASSIGN_OR_RETURN(const SystemCall call, read_system_call(request));
  if (!call.is_chown) {
    return {};
  }
  ASSIGN_OR_RETURN(const client::InodeView view, operation.get_access_attributes(inode_id));
  return confirm_attributes(request, operation, view);
}

bool Coherence::has_uncertain_access(InodeId inode_id) {
  const KernelInode* inode = inodes_.find_inode(inode_id);
  return inode != nullptr && !inode->are_permissions_confirmed;
}

bool Coherence::has_access_changed(const Request& request, InodeId inode_id,
                                   const proto::Access& access) {
  const KernelInode* inode = inodes_.find_inode(inode_id);
  return inode == nullptr || !inode->are_permissions_confirmed ||
         inode->access_sequence >= request.arrival_sequence ||
         inode->acl_hash != hash_acl(access) ||
         !inode->reported.has_same_permissions(make_kernel_attributes(access, 0));
}

// Reports attributes that the kernel receives and may ignore.
void Coherence::record_attributes(KernelInode& inode, const client::InodeView& view) {
  const KernelAttributes attributes = make_kernel_attributes(view);
  const uint32_t acl_hash = hash_acl(*view.access);
  if (!std::exchange(inode.is_reported, true)) {
    inode.reported = attributes;
    inode.acl_hash = acl_hash;
    inode.min_size_bytes = attributes.size_bytes;
  }
  if (!view.is_status_leased && !inode.is_directory) {
    revalidated_files_.try_emplace(view.inode_id);  // No recall waits for the thread of this reply.
  }
  if (has_other_acl_or_owner(inode, *view.access)) {
    inode.acl_sequence = last_sequence_;
  }
  const bool has_same_permissions = attributes.has_same_permissions(inode.reported);
  if (std::exchange(inode.acl_hash, acl_hash) != acl_hash || !has_same_permissions) {
    inode.access_sequence = last_sequence_;
  }
  inode.are_permissions_confirmed &= has_same_permissions;
  inode.has_shrunk = attributes.size_bytes < inode.reported.size_bytes ||
                     (inode.has_shrunk && !inode.is_size_confirmed);
  inode.is_size_confirmed &= attributes.size_bytes == inode.reported.size_bytes;
  if (inode.unapplied_size_bytes != attributes.size_bytes) {
    inode.unapplied_size_bytes.reset();
  }
  inode.reported = attributes;
  inode.reported_time_ns = view.status->modification_time_ns();
  inode.min_size_bytes = std::min(inode.min_size_bytes, attributes.size_bytes);
}

// Precedes a mutation. The kernel follows its effect, but not an earlier change by another client.
void Coherence::compare_attributes(client::Operation& operation, InodeId inode_id) {
  KernelInode* inode = inodes_.find_inode(inode_id);
  const std::optional<client::InodeView> view = operation.peek_attributes(inode_id);
  if (inode != nullptr && view && operation.get_pending_mutation() == nullptr) {
    const KernelAttributes attributes = make_kernel_attributes(*view);
    inode->are_permissions_confirmed &= attributes.has_same_permissions(inode->reported);
    inode->is_size_confirmed &= attributes.size_bytes == inode->reported.size_bytes;
  }
}

// When the kernel stores another size, it truncates the page cache to that size, and waits for the
// page of a held fill. If the file grew before that fill is answered, the truncation would zero or
// discard current data. So while such a fill is held, only its own refresh changes the size, at a
// time when the fill can be answered right afterwards. The locked page of a WRITE counts as a fill.
bool Coherence::would_truncate_fill(const client::InodeView& view, bool skips_ready) {
  const Activity* activity = find_activity(view.inode_id);
  const KernelInode* inode = activity == nullptr ? nullptr : inodes_.find_inode(view.inode_id);
  const uint64_t size_bytes = make_kernel_attributes(view).size_bytes;
  if (inode == nullptr || (inode->is_size_confirmed && inode->reported.size_bytes == size_bytes)) {
    return false;
  }
  // A pending truncation to a larger size cannot reach the data of the file.
  if (activity->truncation_bytes && (!skips_ready || size_bytes >= *activity->truncation_bytes)) {
    return true;
  }
  // After a drain, a fill that was ready must wait for the exclusive lease again.
  const bool needs_reservation =
      inode->mappable_count != 0 && !reserved_ids_.contains(view.inode_id);
  return std::ranges::any_of(activity->held_requests, [&](const RequestPointer& request) {
    const bool is_ready = request->is_ready && (!needs_reservation || request->is_unreserved);
    const bool has_locked_page =
        request->kind == RequestKind::kCachedWrite
            ? find_locked_page(*request).has_value()
            : request->kind == RequestKind::kPageFill && !(skips_ready && is_ready);
    return has_locked_page && request->range.end > size_bytes;
  });
}

// The truncation by a refresh can sleep on a page whose READ arrives only later. So the kernel's
// size stays until the thread of that refresh has returned.
Result<void> Coherence::prepare_extension(Request& request, const client::Operation& operation,
                                          InodeId inode_id, uint64_t size_bytes) {
  const Activity* activity = find_activity(inode_id);
  if (activity == nullptr || operation.get_pending_mutation() != nullptr ||
      request.extension_poll_count >= kMaxExtensionPollCount ||
      !(activity->is_refresh_answered ||
        size_bytes > activity->truncation_bytes.value_or(size_bytes))) {
    return {};
  }
  PROBE("fuse.extension_waits_for_refresh");
  const bool has_fill = std::ranges::any_of(
      activity->held_requests,
      [](const RequestPointer& held) { return held->kind == RequestKind::kPageFill; });
  if (kernel_.read_system_call(activity->refresh_thread_id).kind != SystemCallKind::kRunning) {
    request.extension_poll_count += has_fill ? 1 : kUnblockedPollWeight;
  }
  return poll_request(request);
}

// Without root, a refresh needs a descriptor. Opening the path can wait for the lock of a
// directory, so only a caller that holds no lock may wait for that.
Result<void> Coherence::open_unreachable_inode(Request& request, InodeId inode_id) {
  if (request.ignored_refresh_count != kRefreshImpossible || request.close_path ||
      !has_uncertain_access(inode_id)) {
    return {};
  }
  ASSIGN_OR_RETURN(const SystemCall call, read_system_call(request));
  std::optional<std::string> path = inodes_.find_path(inode_id);
  if (!call.is_lock_free || !path) {
    return {};
  }
  PROBE("fuse.inode_opened_by_path");
  request.ignored_refresh_count = 0;
  request.close_path = [] {};
  ++own_call_count_;
  kernel_.look_up_path(std::move(*path),
                       [this, held = request.shared_from_this()](InodeId, Task close_path) {
                         --own_call_count_;
                         if (held->close_path) {
                           held->close_path = std::move(close_path);
                           resume_request_(held, {});
                         } else {
                           close_path();  // The request was cancelled.
                         }
                       });
  hold_request(request);
  return tl::unexpected(Error{kPostponed});
}

// Succeeds once the kernel's copy of the attributes equals `view`.
Result<void> Coherence::confirm_attributes(Request& request, client::Operation& operation,
                                           const client::InodeView& view) {
  const InodeId inode_id = view.inode_id;
  KernelInode* inode = inodes_.find_inode(inode_id);
  if (inode == nullptr) {
    return {};
  }
  // The root starts with mode 0, and no invalidation can wait for an unknown thread to replace it.
  inode->are_permissions_confirmed &= inode->is_reported || request.thread_id != 0;
  record_attributes(*inode, view);
  const bool is_fill = request.kind == RequestKind::kPageFill;
  if (is_fill ? inode->is_size_confirmed || request.ignored_refresh_count >= kMaxIgnoredRefreshCount
              : inode->is_size_confirmed && inode->are_permissions_confirmed) {
    return {};
  }
  if (request.ignored_refresh_count == kRefreshImpossible) {
    // A thread's second request began after the last INVAL_INODE if its first reply followed that.
    if (request.thread_id != 0 && !invalidations_.contains(inode->invalidation_id) &&
        std::exchange(inode->last_thread_id, request.thread_id) == request.thread_id) {
      inode->are_permissions_confirmed = true;
    }
    return {};
  }
  const Activity* activity = find_activity(inode_id);
  // If the file has shrunk since the last refresh, the kernel would pad a short fill with zeros.
  const uint64_t size_bytes = inode->reported.size_bytes;
  if (activity != nullptr && activity->truncation_bytes &&
      (!is_fill || size_bytes >= std::min(request.range.end, *activity->truncation_bytes))) {
    // The thread of the last refresh may be waiting for this fill, and drops its pages afterwards.
    return is_fill ? Result<void>() : postpone_request(request, activities_.at(inode_id).waiters);
  }
  if (activity == nullptr || !activity->is_refreshing) {
    // The direct write for which a drain waits may sleep on a fill that needs this refresh.
    if (is_draining(inode_id, direct_writes_.contains(inode_id) ? Drain::Phase::kThreads
                                                                : Drain::Phase::kRefreshes)) {
      return postpone_request(request, drain_waiters_);
    }
    if (would_truncate_fill(view, /*skips_ready=*/is_fill)) {
      return postpone_request(request, activities_.at(inode_id).waiters);
    }
    const bool was_ready = std::exchange(request.is_ready, false);
    RETURN_IF_ERROR(prefetch_last_page(operation, inode_id));
    request.is_ready = was_ready;
    start_refresh(inode_id, request.thread_id, inode->reported);
  }
  return postpone_request(request, activities_.at(inode_id).refresh_waiters);
}

// The truncation by a refresh zeroes the end of the last page, and can sleep on a fill of it that
// has not arrived yet. If that fill had to wait for a lease or for data, another client could
// append to the page first.
Result<void> Coherence::prefetch_last_page(client::Operation& operation, InodeId inode_id) {
  const KernelInode& inode = *inodes_.find_inode(inode_id);
  const uint64_t size_bytes = inode.reported.size_bytes;
  const uint64_t tail_bytes = size_bytes % options_.page_bytes;
  if (inode.is_size_confirmed || !may_be_open(inode) || tail_bytes == 0) {
    return {};
  }
  const Result<void> result =
      (inode.mappable_count != 0 ? reserve_pages(operation, inode_id, {}) : Result<void>())
          .and_then(
              [&] { return operation.read_data(inode_id, size_bytes - tail_bytes, tail_bytes); })
          .map([](const std::string&) {});
  // The fill reports any other error itself.
  return !result && result.error().code == client::kWouldBlock ? result : Result<void>();
}

void Coherence::start_refresh(InodeId inode_id, pid_t thread_id, const KernelAttributes& expected) {
  PROBE("fuse.attribute_refresh");
  activities_[inode_id].is_refreshing = true;
  ++own_call_count_;
  kernel_.refresh_attributes(
      inode_id, thread_id, expected,
      std::bind_front(&Coherence::finish_refresh, this, inode_id, thread_id,
                      inodes_.find_inode(inode_id)->notification_count, expected),
      [this, inode_id] {
        --own_call_count_;
        if (Activity& activity = activities_.at(inode_id); --activity.truncation_count == 0) {
          activity.truncation_bytes.reset();
        }
        update_activity(inode_id);
      });
}

void Coherence::finish_refresh(InodeId inode_id, pid_t thread_id, uint32_t notification_count,
                               const KernelAttributes& expected,
                               const std::optional<KernelAttributes>& attributes) {
  Activity& activity = activities_.at(inode_id);
  const bool was_answered = std::exchange(activity.is_refresh_answered, false);
  activity.is_refreshing = false;
  activity.committed_status.reset();
  if (++activity.truncation_count > 1) {
    PROBE("fuse.overlapping_refresh");
  }
  activity.truncation_bytes =
      std::min(activity.truncation_bytes.value_or(UINT64_MAX),
               was_answered && attributes ? attributes->size_bytes : UINT64_MAX);
  KernelInode* inode = inodes_.find_inode(inode_id);
  if (inode != nullptr && !attributes) {
    PROBE("fuse.attribute_refresh_impossible");
    // The inode may still be reachable through the descriptors of another caller.
    for (const RequestPointer& request : activity.refresh_waiters) {
      if (request->thread_id == thread_id) {
        request->ignored_refresh_count = kRefreshImpossible;
      }
    }
    // The kernel may search the directory by an old mode, so each name must be checked by a LOOKUP.
    if (inode->is_directory && !inode->are_permissions_confirmed) {
      fence_directory(inode_id);
    }
  } else if (inode != nullptr) {
    inode->has_shrunk = attributes->size_bytes > inode->reported.size_bytes;
    inode->is_size_confirmed = attributes->size_bytes == inode->reported.size_bytes;
    inode->are_permissions_confirmed = attributes->has_same_permissions(inode->reported);
    if (inode->is_size_confirmed) {
      inode->unapplied_size_bytes.reset();
    }
    if (*attributes != expected && expected == inode->reported &&
        notification_count == inode->notification_count) {
      PROBE("fuse.attribute_refresh_ignored");
      for (const RequestPointer& request : std::exchange(activity.refresh_waiters, {})) {
        if (was_answered && !inode->unapplied_size_bytes &&
            !has_held_request(inode_id, &Request::is_truncation) &&
            request->ignored_refresh_count < kMaxIgnoredRefreshCount) {
          ++request->ignored_refresh_count;
        }
        std::ignore = poll_request(*request);
      }
    }
  }
  resume_requests(activity.refresh_waiters);
  update_activity(inode_id);
}

// Every path walk checks the attributes of its directories, and every use of a descriptor those of
// its file. Only these must time out with the lease.
Duration Coherence::choose_attribute_timeout(const Request& request, const client::InodeView& view,
                                             Duration lease_timeout) {
  KernelInode* inode = inodes_.find_inode(view.inode_id);
  const Activity* activity = find_activity(view.inode_id);
  const bool is_mutation = request.kind == RequestKind::kMutation;
  // No invalidation can wait for an unknown thread to apply a reply.
  if (lease_timeout == Duration::zero() || !view.is_status_leased || inode == nullptr ||
      !inode->are_permissions_confirmed || invalidations_.contains(inode->invalidation_id) ||
      (is_mutation && request.thread_id == 0) ||
      (activity != nullptr && (activity->fence_count != 0 || activity->blocks_reads()))) {
    return Duration::zero();
  }
  // Without an OPEN to invalidate them, the permission check of the next open confirms the size.
  if (!options_.has_open_requests && !inode->is_size_confirmed) {
    return Duration::zero();
  }
  inode->has_attributes = true;
  const bool is_only_thread =
      inode->attribute_thread_id.value_or(request.thread_id) == request.thread_id;
  inode->attribute_thread_id = is_only_thread ? request.thread_id : 0;
  // The reply to a mutation can take effect after the invalidation by a concurrent open.
  const proto::FileType type = view.access->type();
  if (options_.entry_timeout <= lease_timeout || is_mutation || may_be_open(*inode) ||
      (type != proto::FILE_TYPE_REGULAR && type != proto::FILE_TYPE_SYMLINK)) {
    return lease_timeout;
  }
  // The next open would have to invalidate a long timeout, which costs another GETATTR.
  if (std::exchange(inode->recent_open_count, 0) > 1) {
    return lease_timeout;
  }
  inode->has_long_timeout = true;
  return options_.entry_timeout;
}

}  // namespace epochfs::fuse
