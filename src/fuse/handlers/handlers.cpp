#include "fuse/handlers/handlers.h"

#include <unistd.h>

#include <chrono>

#include "client/attribute_conversion.h"
#include "fuse/handlers/closed_ancestors.h"
#include "fuse/handlers/path_rechecks.h"
#include "fuse/transport/fuse_channel.h"
#include "model/access_comparison.h"
#include "model/credential_rights.h"
#include "model/posix_acl.h"

namespace epochfs::fuse {
namespace {

// Repeats mode_strip_sgid, which reads the kernel's copy of the parent before the permission check
// refreshes it. For a caller with unknown groups, its decision stands if that copy never changed.
bool must_strip_set_group_id(const FuseRequest& request, InodeId parent_id,
                             const proto::Access& parent, const client::CreateOptions& options) {
  if (options.type == proto::FILE_TYPE_DIRECTORY || !is_set_group_id_directory(parent) ||
      (options.mode & (S_ISGID | S_IXGRP)) != (S_ISGID | S_IXGRP) ||
      request.caller.may_keep_set_group_id(parent)) {
    return false;
  }
  const KernelInode* inode =
      get_adapter(request.handle).get_coherence().get_inodes().find_inode(parent_id);
  return request.caller.is_inspectable() || inode == nullptr || inode->access_sequence != 0 ||
         has_access_changed(request, parent_id, parent);
}

// Whether the kernel's checks for the request have used the group of `access`.
bool is_kernel_group_current(const FuseRequest& request, InodeId inode_id,
                             const proto::Access& access) {
  if (!has_access_changed(request, inode_id, access)) {
    return true;
  }
  const KernelInode* inode =
      get_adapter(request.handle).get_coherence().get_inodes().find_inode(inode_id);
  return inode != nullptr && inode->is_reported && !inode->may_have_old_group &&
         inode->acl_sequence < request.arrival_sequence &&
         inode->reported.group_id == access.group_id();
}

// Whether `access` grants `mask` to every caller that has passed the kernel's check.
bool is_kernel_check_valid(const FuseRequest& request, InodeId inode_id,
                           const proto::Access& access, uint32_t mask) {
  const KernelInode* inode =
      get_adapter(request.handle).get_coherence().get_inodes().find_inode(inode_id);
  if (inode == nullptr || !inode->are_permissions_confirmed || inode->acl_hash != 0 ||
      hash_acl(access) != 0 || inode->access_sequence >= request.arrival_sequence ||
      inode->reported.user_id != access.user_id() ||
      inode->reported.group_id != access.group_id()) {
    return false;
  }
  proto::Access checked = access;
  checked.set_mode(inode->reported.mode);
  return !grants_to_more_users(checked, access, mask);
}

}  // namespace

FuseAdapter& get_adapter(fuse_req_t handle) {
  return *static_cast<FuseAdapter*>(FuseChannel::get_handler_context(handle));
}

bool may_be_outdated(const FuseRequest& request, const client::Operation& operation,
                     InodeId inode_id) {
  if (request.is_replayed) {
    return false;
  }
  return operation.has_waited() || request.is_held ||
         get_adapter(request.handle)
             .get_coherence()
             .get_attributes()
             .has_uncertain_access(inode_id);
}

bool has_access_changed(const FuseRequest& request, InodeId inode_id, const proto::Access& access) {
  return !request.is_replayed && get_adapter(request.handle)
                                     .get_coherence()
                                     .get_attributes()
                                     .has_access_changed(request, inode_id, access);
}

Result<void> check_file_handle(const FuseRequest& request, uint64_t file_handle) {
  if (!request.is_replayed) {
    RETURN_IF_ERROR(get_adapter(request.handle).find_open_file(file_handle));
  }
  return {};
}

Result<void> check_changed_access(const FuseRequest& request, InodeId inode_id,
                                  const proto::Access& access, uint32_t mask) {
  if (!has_access_changed(request, inode_id, access)) {
    return {};
  }
  Result<void> result = request.caller.check_access(access, mask);
  const bool is_unconfirmed = !result && result.error().code == std::errc{ESTALE};
  return is_unconfirmed && is_kernel_check_valid(request, inode_id, access, mask) ? Result<void>()
                                                                                  : result;
}

Result<void> recheck_access(const FuseRequest& request, client::Operation& operation,
                            InodeId inode_id, uint32_t mask) {
  RETURN_IF_ERROR(recheck_loosened_access(request, operation, inode_id, mask));
  if (!may_be_outdated(request, operation, inode_id)) {
    return {};
  }
  ASSIGN_OR_RETURN(const proto::Access* access, operation.get_access(inode_id));
  get_recalled_ancestors(request).record_current_access(inode_id, *access);
  return check_changed_access(request, inode_id, *access, mask);
}

Result<void> recheck_changes(const FuseRequest& request, InodeId inode_id,
                             const proto::Access& access, client::AttributeChanges changes) {
  const Caller& caller = request.caller;
  if (!changes.group_id || *changes.group_id == access.group_id() ||
      !caller.is_membership_unknown(*changes.group_id)) {
    return caller.check_changes(access, changes);
  }
  // The kernel has checked the membership, unless it took the new group for the current one.
  changes.group_id = access.group_id();
  RETURN_IF_ERROR(caller.check_changes(access, changes));
  return is_kernel_group_current(request, inode_id, access) ? Result<void>()
                                                            : caller.make_unconfirmed_error();
}

Result<bool> may_keep_set_group_id(const FuseRequest& request, InodeId inode_id,
                                   const proto::Access& access, bool is_kept_by_kernel) {
  if (!request.caller.is_membership_unknown(access.group_id())) {
    return request.caller.may_keep_set_group_id(access);
  }
  if (!is_kernel_group_current(request, inode_id, access)) {
    return request.caller.make_unconfirmed_error();
  }
  return is_kept_by_kernel;
}

Result<void> confirm_owner_rights(const FuseRequest& request, InodeId inode_id,
                                  const proto::Access& access) {
  const Caller& caller = request.caller;
  const KernelInode* inode =
      get_adapter(request.handle).get_coherence().get_inodes().find_inode(inode_id);
  if (!caller.is_root() || access.user_id() == 0 || inode == nullptr) {
    return {};
  }
  const bool may_have_been_owner =
      inode->reported.user_id == 0 || inode->acl_sequence >= request.arrival_sequence;
  return may_have_been_owner && !caller.is_inspectable() ? caller.make_unconfirmed_error()
                                                         : Result<void>();
}

Result<client::InodeView> create_object(FuseRequest& request, client::Operation& operation,
                                        InodeId parent_id, std::string_view name,
                                        client::CreateOptions options) {
  if (options.type == proto::FILE_TYPE_SOCKET) {  // The kernel does not restart bind.
    RETURN_IF_ERROR(recheck_access(request, operation, parent_id, W_OK | X_OK));
    RETURN_IF_ERROR(recheck_creation_path(request, operation, parent_id));
  } else {
    RETURN_IF_ERROR(recheck_changed_parent(request, operation, parent_id));
    RETURN_IF_ERROR(recheck_paths(request, operation, {parent_id}));
  }
  ASSIGN_OR_RETURN(const proto::Access* parent, operation.get_access(parent_id));
  if (must_strip_set_group_id(request, parent_id, *parent, options)) {
    options.mode &= ~S_ISGID;
  }
  InitialPermissions permissions =
      derive_permissions(*parent, options.type, options.mode, fuse_req_ctx(request.handle)->umask);
  options.mode = permissions.mode;
  options.extended_attributes = std::move(permissions.acls);
  options.user_id = request.caller.get_user_id();
  options.group_id = request.caller.get_group_id();
  return operation.create_object(parent_id, name, options);
}

void clear_set_id_bits(const Caller& caller, const proto::Access& access,
                       client::AttributeChanges& changes) {
  if (const uint32_t bits = caller.get_set_id_bits_to_clear(access); bits != 0 && !changes.mode) {
    changes.mode = access.mode() & ~bits;
  }
}

fuse_entry_param prepare_entry_reply(const FuseRequest& request, const EntryReply& reply) {
  fuse_entry_param entry{};
  if (reply.child) {
    entry.ino = get_adapter(request.handle).get_channel().get_node_id(reply.child->inode_id);
    entry.attr = client::make_stat(*reply.child);
    record_attribute_timeout(request, reply.child->inode_id, reply.attribute_timeout);
  }
  if (reply.kernel_time_ns) {
    entry.attr.st_mtim = client::make_timespec(*reply.kernel_time_ns);
  }
  if (S_ISDIR(entry.attr.st_mode)) {
    get_adapter(request.handle).register_with_watchdog(entry.ino, PageExpiry::Pass::kDirectories);
  }
  entry.attr_timeout = std::chrono::duration<double>(reply.attribute_timeout).count();
  entry.entry_timeout = std::chrono::duration<double>(reply.entry_timeout).count();
  return entry;
}

Result<void> reply_with_success(const FuseRequest& request) {
  fuse_reply_err(request.handle, 0);
  return {};
}

}  // namespace epochfs::fuse
