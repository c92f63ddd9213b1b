#pragma once

#include <set>
#include <string>
#include <vector>

#include "system/mount_table.h"

namespace epochfs::system {

// Returns the last path component of every mount point that may be within an epochfs mount.
[[nodiscard]] std::set<std::string> find_mount_point_names(const std::vector<MountEntry>& table);
// The same, for the mount namespace of each process that this process may inspect.
[[nodiscard]] std::set<std::string> list_mount_point_names();

}  // namespace epochfs::system
