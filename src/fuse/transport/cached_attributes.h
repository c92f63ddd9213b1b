#pragma once

#include <sys/types.h>

#include <future>
#include <optional>
#include <string>

#include "fuse/coherence/kernel.h"

namespace epochfs::fuse {

// Implements Kernel::refresh_attributes for the mount at `mount_path`, and blocks meanwhile. Root
// reaches the inode through its file handle. Other users need a descriptor or the working directory
// of `thread_id` or of this process. Sets `pending_call` if its statx call has not returned yet.
// `node_id` is the kernel's id of `inode_id`.
[[nodiscard]] std::optional<KernelAttributes> refresh_cached_attributes(
    const std::string& mount_path, InodeId inode_id, uint64_t node_id, pid_t thread_id,
    const KernelAttributes& expected, std::shared_future<void>& pending_call);

}  // namespace epochfs::fuse
