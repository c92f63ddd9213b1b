#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

namespace epochfs::fuse {

// Calls walk_path for the paths of a system call, and returns whether one failed with ESTALE.
// `registers` has the format of /proc/PID/syscall, and must describe a call that takes a path. The
// paths are untrusted, because the thread can change its memory. Blocks on a page fault.
[[nodiscard]] bool walk_path_arguments(dev_t device_number, pid_t thread_id,
                                       const std::string& registers);
// Returns those paths instead, without the ones that cannot be read.
[[nodiscard]] std::vector<std::string> read_path_arguments(pid_t thread_id,
                                                           const std::string& registers);

}  // namespace epochfs::fuse
