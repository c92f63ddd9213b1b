#include "system/thread_files.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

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

const std::string& get_proc_directory() {
  static const std::string kProcDirectory = find_proc_directory();
  return kProcDirectory;
}

// Returns the names in `path` that are numbers.
std::vector<pid_t> list_ids(const std::string& path) {
  std::vector<pid_t> ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error); entry != end(entry);
       entry.increment(error)) {
    if (pid_t id = 0; absl::SimpleAtoi(entry->path().filename().string(), &id)) {
      ids.push_back(id);
    }
  }
  return ids;
}

}  // namespace

std::vector<pid_t> list_processes() { return list_ids(get_proc_directory()); }

std::vector<pid_t> list_other_threads() {
  std::vector<pid_t> thread_ids;
  for (const pid_t process_id : list_processes()) {
    std::ranges::copy(list_ids(fmt::format("{}/{}/task", get_proc_directory(), process_id)),
                      std::back_inserter(thread_ids));
  }
  std::erase(thread_ids, gettid());
  return thread_ids;
}

std::string get_thread_path(pid_t thread_id, std::string_view name) {
  return fmt::format("{0}/{1}/task/{1}/{2}", get_proc_directory(), thread_id, name);
}

std::ifstream open_thread_file(pid_t thread_id, std::string_view name) {
  return std::ifstream(get_thread_path(thread_id, name));
}

}  // namespace epochfs::system
