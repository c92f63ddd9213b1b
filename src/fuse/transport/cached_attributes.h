#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "fuse/coherence/kernel.h"

namespace epochfs::fuse {

// Implements Kernel::refresh_attributes for the mount at `mount_path`, and blocks meanwhile. Root
// reaches the inode through its file handle. Other users need a descriptor or the working directory
// of `thread_id`.
[[nodiscard]] std::optional<KernelAttributes> refresh_cached_attributes(
    const std::string& mount_path, InodeId inode_id, pid_t thread_id,
    const KernelAttributes& expected);

}  // namespace epochfs::fuse
