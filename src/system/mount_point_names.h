#pragma once

#include <set>
#include <string>

namespace epochfs::system {

// Returns the last path component of every mount point, in the mount namespace of each process that
// this process may inspect.
[[nodiscard]] std::set<std::string> list_mount_point_names();

}  // namespace epochfs::system
