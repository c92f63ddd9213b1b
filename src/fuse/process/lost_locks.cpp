#include "fuse/process/lost_locks.h"

#include <fmt/core.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "base/probe.h"
#include "fuse/process/thread_status.h"
#include "system/thread_files.h"

namespace epochfs::fuse {
namespace {

// Returns the process of the thread and its ancestors, or nothing if it cannot be inspected.
std::vector<pid_t> list_process_and_ancestors(pid_t thread_id) {
  std::vector<pid_t> process_ids;
  for (auto status = read_thread_status(thread_id); status;
       status = read_thread_status(status->parent_process_id)) {
    process_ids.push_back(status->process_id);
  }
  return process_ids;
}

// Reads fdinfo, because a stat of the descriptor would send a request to this process. The same
// inode number on another file system also counts, and so does a process that may not be inspected.
bool may_have_descriptor(pid_t process_id, InodeId inode_id) {
  const std::string expected_line = fmt::format("ino:\t{}", inode_id);
  std::error_code error;
  for (std::filesystem::directory_iterator entry(system::get_thread_path(process_id, "fdinfo"),
                                                 error);
       entry != end(entry); entry.increment(error)) {
    std::ifstream file(entry->path());
    for (std::string line; std::getline(file, line);) {
      if (line == expected_line) {
        return true;
      }
    }
  }
  return error == std::errc::permission_denied;
}

bool may_rely_on_handle(const std::vector<pid_t>& process_ids, const FileHandle& handle) {
  if (process_ids.empty()) {
    return handle.opener_thread_id == 0;  // No process descends from one of an inner namespace.
  }
  // If the opener has exited, as that of a daemon has, the descriptors alone identify the holders.
  auto holders_end = process_ids.end();
  if (const auto opener = read_thread_status(handle.opener_thread_id)) {
    holders_end = std::ranges::find(process_ids, opener->process_id);
    if (holders_end == process_ids.end()) {
      return false;
    }
    ++holders_end;
  }
  return std::any_of(process_ids.begin(), holders_end, [&](pid_t process_id) {
    return may_have_descriptor(process_id, handle.inode_id);
  });
}

}  // namespace

Result<void> check_no_lost_lock(const client::Client& client, const HandleTable& handles,
                                pid_t thread_id) {
  const auto& lost_handles = client.get_lost_lock_handles();
  if (lost_handles.empty()) {
    return {};
  }
  const std::vector<pid_t> process_ids = list_process_and_ancestors(thread_id);
  for (const uint64_t file_handle : lost_handles) {
    const FileHandle* handle = handles.find_handle(file_handle);
    if (handle != nullptr && may_rely_on_handle(process_ids, *handle)) {
      PROBE("fuse.mutation_after_lost_lock");
      return make_error(std::errc::io_error, "thread_id={} has lost its lock on inode_id={}",
                        thread_id, handle->inode_id);
    }
  }
  return {};
}

}  // namespace epochfs::fuse
