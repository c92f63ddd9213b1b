#pragma once

#include <filesystem>
#include <functional>

#include "base/result.h"
#include "system/mount_table.h"

namespace epochfs::system {

// Whether an epochfs mount is on exactly `resolved_path`. It may be dead.
[[nodiscard]] Result<bool> is_mounted(const std::filesystem::path& resolved_path);

// Unmounts the epochfs mount on exactly `resolved_path`, if any, even if it is busy or dead. Also
// fails its pending requests.
[[nodiscard]] Result<void> detach_mount(const std::filesystem::path& resolved_path);

// Returns the epochfs mount that holds `path`, or that would hold it if it existed. Unlike
// find_epochfs_mount, it follows every symlink, so it waits like any other lookup.
[[nodiscard]] Result<MountEntry> look_up_epochfs_mount(const std::filesystem::path& path);

// Returns the resolved mount point. Removes an epochfs mount on it whose daemon is dead, and fails
// if there is a live one. If `has_daemon` is false, the kernel decides, which waits for a live one.
[[nodiscard]] Result<std::filesystem::path> prepare_mount_point(
    const std::filesystem::path& path, const std::function<bool(const MountEntry&)>& has_daemon);

// Calls `mount`, unless an epochfs mount is on `resolved_path`. Concurrent calls for that path in
// one network namespace run one at a time.
[[nodiscard]] Result<void> mount_exclusively(const std::filesystem::path& resolved_path,
                                             const std::function<Result<void>()>& mount);

}  // namespace epochfs::system
