#pragma once

#include <cstdint>
#include <string_view>

#include "fuse/handlers/fuse_adapter.h"
#include "fuse/transport/libfuse.h"

namespace epochfs::fuse {

// Each installs the handlers of one file. Handlers run serialized with the tasks of the mount's
// Runtime and never block.
void add_attribute_handlers(fuse_lowlevel_ops& operations);
void add_data_handlers(fuse_lowlevel_ops& operations);
void add_entry_handlers(fuse_lowlevel_ops& operations);
void add_extended_attribute_handlers(fuse_lowlevel_ops& operations);
void add_lock_handlers(fuse_lowlevel_ops& operations);
void add_lookup_handlers(fuse_lowlevel_ops& operations);
void add_open_file_handlers(fuse_lowlevel_ops& operations);
// Replaces the handlers that need a file handle or make a mutation.
void disable_open_requests(fuse_lowlevel_ops& operations);

[[nodiscard]] FuseAdapter& get_adapter(fuse_req_t handle);

// Whether another client may have changed something since the kernel checked `request` against
// `inode_id`. If so, has_access_changed tells whether it was the permissions.
[[nodiscard]] bool may_be_outdated(const FuseRequest& request, const client::Operation& operation,
                                   InodeId inode_id);
[[nodiscard]] bool has_access_changed(const FuseRequest& request, InodeId inode_id,
                                      const proto::Access& access);
// Precedes a mutation through `file_handle`; see FuseAdapter::find_open_file.
[[nodiscard]] Result<void> check_file_handle(const FuseRequest& request, uint64_t file_handle);
// Repeats the kernel's check of `mask`, which combines R_OK, W_OK and X_OK, if `access` is new.
[[nodiscard]] Result<void> check_changed_access(const FuseRequest& request, InodeId inode_id,
                                                const proto::Access& access, uint32_t mask);
// The same, if the request may be outdated.
[[nodiscard]] Result<void> recheck_access(const FuseRequest& request, client::Operation& operation,
                                          InodeId inode_id, uint32_t mask);

// Like the functions of Caller. If the caller's groups are unknown, these follow the kernel's
// decision, and fail if that may rest on an outdated group of the object.
[[nodiscard]] Result<void> recheck_changes(const FuseRequest& request, InodeId inode_id,
                                           const proto::Access& access,
                                           client::AttributeChanges changes);
[[nodiscard]] Result<bool> may_keep_set_group_id(const FuseRequest& request, InodeId inode_id,
                                                 const proto::Access& access,
                                                 bool is_kept_by_kernel);

// Fails if the kernel may have taken the caller for the owner, and its capabilities are unknown.
[[nodiscard]] Result<void> confirm_owner_rights(const FuseRequest& request, InodeId inode_id,
                                                const proto::Access& access);

// Creates an object for the caller. Of `options`, it sets the owner and the ACLs, and applies the
// umask or the parent's default ACL to the mode.
[[nodiscard]] Result<client::InodeView> create_object(FuseRequest& request,
                                                      client::Operation& operation,
                                                      InodeId parent_id, std::string_view name,
                                                      client::CreateOptions options);

// Adds the removal of the set-id bits of `access` to `changes`.
void clear_set_id_bits(const Caller& caller, const proto::Access& access,
                       client::AttributeChanges& changes);

// The result must be sent to the kernel.
[[nodiscard]] fuse_entry_param prepare_entry_reply(const FuseRequest& request,
                                                   const EntryReply& reply);

// Replies to a request that returns no data, and returns success.
Result<void> reply_with_success(const FuseRequest& request);

}  // namespace epochfs::fuse
