#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

namespace epochfs::fuse {

// Returns the paths that a system call looks up, as paths below the thread's directory in /proc.
// `registers` has the format of /proc/PID/syscall, and must describe a call that takes a path. The
// result is only a hint, because the thread can change its memory. Blocks on a page fault.
[[nodiscard]] std::vector<std::string> read_path_arguments(pid_t thread_id,
                                                           const std::string& registers);

}  // namespace epochfs::fuse
