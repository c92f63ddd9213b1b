#pragma once

#include <optional>
#include <span>
#include <string>

#include "model/file_allocation.h"
#include "model/identifiers.h"

// The notifications to the kernel. They bypass libfuse, which does not know all of them. Each
// function is thread-safe, and returns after the notification has taken effect.

namespace epochfs::fuse {

// Invalidates the attributes, and writes back and drops the pages in `range`. Returns false if the
// kernel does not have the inode.
bool send_inode_invalidation(int device_descriptor, InodeId inode_id,
                             const std::optional<ByteRange>& range);

// Raises the size of a regular file to at least `size_bytes`, which must be positive. It then waits
// for the lock of the last page, and leaves its data unchanged.
void send_size_notification(int device_descriptor, InodeId inode_id, uint64_t size_bytes);

// Drops a dentry, or only makes its next use send a LOOKUP.
void send_entry_invalidation(int device_descriptor, InodeId parent_id, const std::string& name,
                             bool is_expire_only);

// Drops the unused dentries of the inodes. Returns false before Linux 6.18.
bool send_prune_notification(int device_descriptor, std::span<const InodeId> inode_ids);
// Over io_uring, each `reply_id` must be even, and differ from the ids of all requests.
inline constexpr uint64_t kFirstRetrievalId = uint64_t{1} << 62U;
// On success, the kernel has queued a NOTIFY_REPLY with the cached data of `range`.
bool send_retrieve_notification(int device_descriptor, uint64_t reply_id, InodeId inode_id,
                                const ByteRange& range);

// Fails the queued requests of a dead daemon with ENOTCONN. From Linux 6.9 on, that includes those
// which it had read. Async-signal-safe, but not thread-safe.
void fail_pending_requests(int device_descriptor);

}  // namespace epochfs::fuse
