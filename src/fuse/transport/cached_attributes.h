#pragma once

#include <future>
#include <optional>

#include "base/file_descriptor.h"
#include "fuse/coherence/kernel.h"

namespace epochfs::fuse {

// Implements Kernel::refresh_attributes for the inode of `descriptor`, which may be invalid or have
// a revoked node id, and blocks meanwhile. Sets `pending_call` if its statx call has not returned
// yet.
[[nodiscard]] std::optional<KernelAttributes> refresh_cached_attributes(
    FileDescriptor descriptor, const KernelAttributes& expected,
    std::shared_future<void>& pending_call);

}  // namespace epochfs::fuse
