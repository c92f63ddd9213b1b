#pragma once

#include <sys/types.h>

#include <fstream>
#include <string>
#include <string_view>
#include <vector>

namespace epochfs::system {

// Returns the path of the file `name` in the /proc directory of a thread, whose id is that of this
// process's PID namespace. The path is absent if the thread has exited, if `thread_id` is 0, or if
// /proc shows another PID namespace and this process may not create a mount of its own namespace.
[[nodiscard]] std::string get_thread_path(pid_t thread_id, std::string_view name);

// Returns all processes that /proc shows.
[[nodiscard]] std::vector<pid_t> list_processes();
// Returns all threads that /proc shows, except the calling one.
[[nodiscard]] std::vector<pid_t> list_other_threads();

[[nodiscard]] std::ifstream open_thread_file(pid_t thread_id, std::string_view name);

}  // namespace epochfs::system
