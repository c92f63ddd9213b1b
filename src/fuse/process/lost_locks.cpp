#include "fuse/process/lost_locks.h"

#include <fmt/core.h>
#include <linux/kcmp.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/probe.h"
#include "fuse/process/thread_status.h"
#include "system/mount_table.h"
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

bool is_epochfs_mount(pid_t process_id, std::string_view mount_id) {
  std::ifstream table = system::open_thread_file(process_id, "mountinfo");
  for (std::string line; std::getline(table, line);) {
    if (line.starts_with(fmt::format("{} ", mount_id))) {
      return std::ranges::all_of(system::parse_mount_table(line), &system::MountEntry::is_epochfs);
    }
  }
  return false;
}

// Reads fdinfo, because a stat of a descriptor could wait for its file system. Returns nothing
// if the process may not be inspected.
std::optional<std::vector<int>> list_descriptors(pid_t process_id, InodeId inode_id) {
  std::vector<int> descriptors;
  const std::string inode_number = std::to_string(inode_id);
  std::error_code error;
  for (std::filesystem::directory_iterator entry(system::get_thread_path(process_id, "fdinfo"),
                                                 error);
       entry != end(entry); entry.increment(error)) {
    std::ifstream file(entry->path());
    std::string mount_id;
    for (std::string field, value; file >> field >> value;) {
      if (field == "mnt_id:") {
        mount_id = value;
      } else if (field == "ino:" && value == inode_number &&
                 is_epochfs_mount(process_id, mount_id)) {
        descriptors.push_back(std::stoi(entry->path().filename()));
        break;
      }
    }
  }
  return error == std::errc::permission_denied ? std::nullopt : std::optional(descriptors);
}

std::optional<bool> has_descriptor(pid_t process_id, InodeId inode_id) {
  const auto descriptors = list_descriptors(process_id, inode_id);
  return descriptors ? std::optional(!descriptors->empty()) : std::nullopt;
}

// Whether both processes have the same open file description of the inode. True if they have the
// inode open and the kernel cannot compare them.
bool has_shared_descriptor(pid_t process_id, pid_t other_id, InodeId inode_id) {
  for (const int descriptor : list_descriptors(process_id, inode_id).value_or(std::vector<int>())) {
    for (const int other_descriptor :
         list_descriptors(other_id, inode_id).value_or(std::vector<int>())) {
      if (syscall(SYS_kcmp, process_id, other_id, KCMP_FILE, descriptor, other_descriptor) <= 0) {
        return true;
      }
    }
  }
  return false;
}

// Returns the process that opened the handle, unless it has exited or closed the file.
std::optional<pid_t> find_opener(const FileHandle& handle) {
  const std::optional<ThreadStatus> opener = read_thread_status(handle.opener_thread_id);
  return opener && has_descriptor(opener->process_id, handle.inode_id).value_or(true)
             ? std::optional(opener->process_id)
             : std::nullopt;
}

bool may_rely_on_handle(const std::vector<pid_t>& process_ids, const FileHandle& handle,
                        std::optional<pid_t> opener_id) {
  if (process_ids.empty()) {
    return handle.opener_thread_id == 0;  // No process descends from one of an inner namespace.
  }
  if (opener_id) {
    // A descendant whose parent has exited still has the inherited descriptor.
    return std::ranges::count(process_ids, *opener_id) != 0 ||
           std::ranges::any_of(process_ids, [&](pid_t process_id) {
             return has_shared_descriptor(process_id, *opener_id, handle.inode_id) &&
                    std::ranges::count(list_process_and_ancestors(*opener_id), process_id) == 0;
           });
  }
  // Without the opener, only the descriptors identify the holders.
  return std::ranges::any_of(process_ids, [&](pid_t process_id) {
    return has_descriptor(process_id, handle.inode_id).value_or(process_id == process_ids.front());
  });
}

}  // namespace

Result<void> check_no_lost_lock(const client::Client& client, const HandleTable& handles,
                                std::span<const pid_t> thread_ids) {
  const auto& lost_handles = client.get_lost_lock_handles();
  if (lost_handles.empty()) {
    return {};
  }
  std::map<pid_t, std::vector<pid_t>> process_ids_by_thread;
  for (const pid_t thread_id : thread_ids) {
    if (!process_ids_by_thread.contains(thread_id)) {
      process_ids_by_thread[thread_id] = list_process_and_ancestors(thread_id);
    }
  }
  for (const uint64_t file_handle : lost_handles) {
    const FileHandle* handle = handles.find_handle(file_handle);
    if (handle == nullptr) {
      continue;
    }
    const std::optional<pid_t> opener_id = find_opener(*handle);
    for (const auto& [thread_id, process_ids] : process_ids_by_thread) {
      if (may_rely_on_handle(process_ids, *handle, opener_id)) {
        PROBE("fuse.mutation_after_lost_lock");
        return make_error(std::errc::io_error, "thread_id={} has lost its lock on inode_id={}",
                          thread_id, handle->inode_id);
      }
    }
  }
  return {};
}

}  // namespace epochfs::fuse
