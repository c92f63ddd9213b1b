#include "system/thread_files.h"

#include <fmt/core.h>
#include <unistd.h>

#include "system/detached_mount.h"

namespace epochfs::system {
namespace {

// NSpid lists one id for each level from the namespace of /proc down to that of the process.
bool shows_own_namespace() {
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("NSpid:")) {
      return line == fmt::format("NSpid:\t{}", getpid());
    }
  }
  return true;  // The kernel has no PID namespaces.
}

// In the /proc of an outer namespace, the ids of this namespace name unrelated processes.
std::string find_proc_directory() {
  if (shows_own_namespace()) {
    return "/proc";
  }
  static const Result<FileDescriptor> kOwnMount = make_detached_mount("proc", {});
  return fmt::format("/proc/self/fd/{}", kOwnMount ? kOwnMount->get() : -1);
}

}  // namespace

std::string get_thread_path(pid_t thread_id, std::string_view name) {
  static const std::string kProcDirectory = find_proc_directory();
  return fmt::format("{0}/{1}/task/{1}/{2}", kProcDirectory, thread_id, name);
}

std::ifstream open_thread_file(pid_t thread_id, std::string_view name) {
  return std::ifstream(get_thread_path(thread_id, name));
}

}  // namespace epochfs::system
