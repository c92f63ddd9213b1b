#include "fuse/process/descriptors.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/kcmp.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>
#include <utility>

#include "fuse/process/thread_status.h"
#include "fuse/transport/mount_locator.h"
#include "system/mount_table.h"
#include "system/thread_files.h"

namespace epochfs::fuse {
namespace {

// The table omits a mount that is detached, or outside the root or namespace of the process.
bool may_be_mount_of_device(pid_t process_id, std::string_view mount_id, dev_t device_number) {
  const std::string device_text = fmt::format("{}:{}", major(device_number), minor(device_number));
  std::ifstream table = system::open_thread_file(process_id, "mountinfo");
  for (std::string line; std::getline(table, line);) {
    if (line.starts_with(fmt::format("{} ", mount_id))) {
      return std::ranges::all_of(system::parse_mount_table(line), [&](const auto& entry) {
        return entry.device_number == device_text;
      });
    }
  }
  return true;
}

FileDescriptor duplicate_descriptor(pid_t process_id, int descriptor) {
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
  return FileDescriptor(
      process.is_valid() ? static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), descriptor, 0))
                         : -1);
}

std::optional<bool> is_descriptor_of_file(int descriptor, const MountedFile& file) {
  const struct statx status = read_status(descriptor, AT_STATX_DONT_SYNC);
  if (status.stx_mask == 0) {
    return std::nullopt;
  }
  return makedev(status.stx_dev_major, status.stx_dev_minor) == file.device_number &&
         status.stx_ino == file.inode_id;
}

// Returns a thread for each descriptor table. The main thread has none after pthread_exit.
std::vector<pid_t> list_table_owners(pid_t process_id) {
  std::vector<pid_t> thread_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(system::get_thread_path(process_id, ".."), error);
       entry != end(entry); entry.increment(error)) {
    const pid_t thread_id = std::stoi(entry->path().filename());
    const auto shares_table = [&](pid_t other_id) {
      return syscall(SYS_kcmp, thread_id, other_id, KCMP_FILES, 0, 0) <= 0;
    };
    if (std::ranges::none_of(thread_ids, shares_table) && has_address_space(thread_id)) {
      thread_ids.push_back(thread_id);
    }
  }
  return thread_ids;
}

// Reads fdinfo, because a stat of a descriptor could wait for its file system.
std::optional<std::vector<int>> list_thread_descriptors(pid_t thread_id, const MountedFile& file) {
  std::vector<int> descriptors;
  const std::string inode_number = std::to_string(file.inode_id);
  std::error_code error;
  for (std::filesystem::directory_iterator entry(system::get_thread_path(thread_id, "fdinfo"),
                                                 error);
       entry != end(entry); entry.increment(error)) {
    std::ifstream fields(entry->path());
    std::string mount_id;
    for (std::string field, value; fields >> field >> value;) {
      if (field == "flags:" && (std::stoi(value, nullptr, 8) & O_PATH) != 0) {
        break;
      }
      if (field == "mnt_id:") {
        mount_id = value;
      } else if (field == "ino:" && value == inode_number &&
                 may_be_mount_of_device(thread_id, mount_id, file.device_number)) {
        descriptors.push_back(std::stoi(entry->path().filename()));
        break;
      }
    }
  }
  return error == std::errc::permission_denied ? std::nullopt : std::optional(descriptors);
}

}  // namespace

std::optional<pid_t> find_opener(pid_t thread_id, const MountedFile& file) {
  const std::optional<ThreadStatus> opener = read_thread_status(thread_id);
  return opener && list_descriptors(opener->process_id, file) != std::vector<int>()
             ? std::optional(opener->process_id)
             : std::nullopt;
}

std::optional<std::vector<int>> list_descriptors(pid_t process_id, const MountedFile& file) {
  const std::vector<pid_t> thread_ids = list_table_owners(process_id);
  auto descriptors = list_thread_descriptors(thread_ids.empty() ? process_id : thread_ids[0], file);
  for (size_t index = 1; descriptors && index < thread_ids.size(); ++index) {
    if (list_thread_descriptors(thread_ids[index], file) != std::vector<int>()) {
      descriptors->push_back(-1);  // No probe can duplicate or exclude it.
    }
  }
  return descriptors;
}

std::vector<FileDescriptor> probe_candidates(HandleCandidates& candidates) {
  std::vector<FileDescriptor> duplicates;
  const auto has_other_handle = [&](int descriptor) {
    FileDescriptor owner = duplicate_descriptor(candidates.process_id, descriptor);
    if (!owner.is_valid()) {
      const auto open_descriptors = list_descriptors(candidates.process_id, candidates.file);
      return open_descriptors && std::ranges::count(*open_descriptors, descriptor) == 0;
    }
    const int duplicate = duplicates.emplace_back(std::move(owner)).get();
    // The process may have reused the number for a file of another file system.
    if (const std::optional<bool> is_same_file = is_descriptor_of_file(duplicate, candidates.file);
        !is_same_file.value_or(false)) {
      return is_same_file.has_value();
    }
    return ioctl(duplicate, kCompareHandleCommand, candidates.file_handle) == 0;
  };
  candidates.descriptors = list_descriptors(candidates.process_id, candidates.file);
  if (candidates.descriptors) {
    std::erase_if(*candidates.descriptors, has_other_handle);
  }
  return duplicates;
}

}  // namespace epochfs::fuse
