#pragma once

#include <absl/types/span.h>

#include <optional>
#include <string_view>

#include "fuse/handlers/request_runner.h"

// The kernel checks each directory of a path once, and the walk can then wait for leases while
// any process closes or moves that directory. A request does not show whether its walk has
// passed an ancestor or has started beneath it. So if an ancestor has been closed to the caller, or
// moved beneath a closed directory, the request fails with ESTALE, and the kernel walks again.
// So it does if the object itself has lost a name, and is now out of reach or admits more.

namespace epochfs::fuse {

// For a request whose call the kernel restarts. Its walk has searched `directory_ids` last.
[[nodiscard]] Result<void> recheck_paths(FuseRequest& request, client::Operation& operation,
                                         absl::Span<const InodeId> directory_ids);
// For a creation that the kernel does not restart. Its path argument decides: it fails with EACCES
// if that has passed the ancestor, and with ESTALE if that is unknown.
[[nodiscard]] Result<void> recheck_creation_path(FuseRequest& request, client::Operation& operation,
                                                 InodeId parent_id);
// For an OPEN or OPENDIR. It also repeats the check of `mask` if the permissions have changed,
// and applies it to the credential.
[[nodiscard]] Result<void> recheck_open(FuseRequest& request, client::Operation& operation,
                                        InodeId inode_id, uint32_t mask);
// Repeats the kernel's check of `mask`, which may have used a mode that the object had only while
// its path was closed. Passes a caller whose credentials are unknown.
[[nodiscard]] Result<void> recheck_loosened_access(const FuseRequest& request,
                                                   client::Operation& operation, InodeId inode_id,
                                                   uint32_t mask);
// Must precede each reply with attributes.
void record_attribute_timeout(const FuseRequest& request, InodeId inode_id, Duration timeout);
// They must precede the reply to a LOOKUP and to a GETATTR. The walk then uses the present
// permissions of that inode. `old_child_id` is that of the dentry before the LOOKUP.
void record_lookup_step(const FuseRequest& request, InodeId parent_id, std::string_view name,
                        InodeId old_child_id, const std::optional<client::InodeView>& child);
void record_permission_step(const FuseRequest& request, const client::InodeView& inode);
// Whether the walk to `directory_id` may have passed a directory that was recalled since.
[[nodiscard]] bool has_unchecked_path(const FuseRequest& request, InodeId directory_id);
// For a request on an inode that may instead come from a descriptor. With `returns_value`, an
// unlinked object counts as out of reach.
[[nodiscard]] Result<void> recheck_object_path(FuseRequest& request, client::Operation& operation,
                                               InodeId inode_id, bool returns_value = false);
// Like Operation::get_access. If the credential cannot reach the object, its path may now name
// another one, so the call restarts.
[[nodiscard]] Result<const proto::Access*> get_reachable_access(FuseRequest& request,
                                                                client::Operation& operation,
                                                                InodeId inode_id);
// Like recheck_access for a change of entries. If the credential cannot reach the directory, its
// path may now name another one, so the call restarts.
[[nodiscard]] Result<void> recheck_changed_parent(FuseRequest& request,
                                                  client::Operation& operation, InodeId parent_id);
// The same for a LOOKUP.
[[nodiscard]] Result<void> recheck_searched_parent(FuseRequest& request,
                                                   client::Operation& operation, InodeId parent_id);
// For a LINK.
[[nodiscard]] Result<void> recheck_link_paths(FuseRequest& request, client::Operation& operation,
                                              InodeId inode_id, InodeId parent_id);
// For a LOOKUP.
[[nodiscard]] Result<void> recheck_lookup_path(FuseRequest& request, client::Operation& operation,
                                               InodeId parent_id, std::string_view name);

// Each must precede the mutation, in every attempt. No recall reports a change of this mount.
[[nodiscard]] Result<void> record_attribute_change(const FuseRequest& request,
                                                   client::Operation& operation, InodeId inode_id,
                                                   const client::AttributeChanges& changes);
void record_entry_change(const FuseRequest& request, const client::ChangedEntry& entry);

}  // namespace epochfs::fuse
