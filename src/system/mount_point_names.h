#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "system/mount_table.h"

namespace epochfs::system {

// Returns the path of every mount point that may be within an epochfs mount. It is relative to the
// root of that file system if the table has its parent mount.
[[nodiscard]] std::set<std::filesystem::path> find_mount_point_paths(
    const std::vector<MountEntry>& table);
// The same, for the mount namespace of each process that this process may inspect.
[[nodiscard]] std::set<std::filesystem::path> list_mount_point_paths();
// Returns their last components.
[[nodiscard]] std::set<std::string> list_mount_point_names();

}  // namespace epochfs::system
