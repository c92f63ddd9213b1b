#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>

namespace epochfs::fuse {

// Looks up `path` with the root directory, user and groups of a thread, and returns whether that
// failed with ESTALE. It starts at `start_link`, a link in the thread's directory in /proc. Outside
// the file system with `device_number` it follows only cached names, and no symlink or automount.
[[nodiscard]] bool walk_path(dev_t device_number, pid_t thread_id, std::string_view start_link,
                             std::string_view path);

}  // namespace epochfs::fuse
