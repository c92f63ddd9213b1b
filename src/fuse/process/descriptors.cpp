#include "fuse/process/descriptors.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/kcmp.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <functional>
#include <iterator>
#include <string>
#include <utility>

#include "fuse/process/process_memory.h"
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

// Before Linux 6.9 it fails for each thread but the main one.
FileDescriptor duplicate_descriptor(pid_t process_id, pid_t thread_id, int descriptor) {
  constexpr int kThreadFlag = O_EXCL;  // PIDFD_THREAD.
  const FileDescriptor process(static_cast<int>(
      syscall(SYS_pidfd_open, thread_id, thread_id == process_id ? 0 : kThreadFlag)));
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
std::vector<pid_t> list_table_owners(pid_t process_id, size_t& entry_budget) {
  std::vector<pid_t> thread_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(system::get_thread_path(process_id, ".."), error);
       entry != end(entry) && entry_budget != 0; entry.increment(error), --entry_budget) {
    const pid_t thread_id = std::stoi(entry->path().filename());
    const auto shares_table = [&](pid_t other_id) {
      return syscall(SYS_kcmp, thread_id, other_id, KCMP_FILES, 0, 0) <= 0;
    };
    if (std::ranges::none_of(thread_ids, shares_table) && has_address_space(thread_id)) {
      thread_ids.push_back(thread_id);
    }
  }
  return thread_ids.empty() ? std::vector{process_id} : thread_ids;
}

// Reads fdinfo, because a stat of a descriptor could wait for its file system. Returns nothing if
// the thread may not be inspected, or if `entry_budget` reaches 0.
std::optional<std::map<InodeId, std::vector<int>>> list_thread_descriptors(
    pid_t thread_id, const DescriptorScan& scan, size_t& entry_budget) {
  const std::filesystem::path directory = system::get_thread_path(thread_id, "fdinfo");
  std::vector<int> open_descriptors;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error);
       entry != end(entry) && entry_budget != 0; entry.increment(error), --entry_budget) {
    open_descriptors.push_back(std::stoi(entry->path().filename()));
  }
  if (error == std::errc::permission_denied || entry_budget == 0) {
    return std::nullopt;
  }
  std::map<InodeId, std::vector<int>> descriptors;
  for (const int descriptor : open_descriptors) {
    std::ifstream fields(directory / std::to_string(descriptor));
    std::string mount_id;
    for (std::string field, value; fields >> field >> value;) {
      if (field == "flags:" && (std::stoi(value, nullptr, 8) & O_PATH) != 0) {
        break;
      }
      if (field == "mnt_id:") {
        mount_id = value;
      } else if (InodeId inode_id = 0;
                 field == "ino:" && absl::SimpleAtoi(value, &inode_id) &&
                 scan.descriptors.contains(inode_id) &&
                 may_be_mount_of_device(thread_id, mount_id, scan.device_number)) {
        descriptors[inode_id].push_back(descriptor);
        break;
      }
    }
  }
  return descriptors;
}

std::optional<std::vector<int>> list_descriptors(pid_t thread_id, const MountedFile& file) {
  const DescriptorScan scan{thread_id, file.device_number, {{file.inode_id, std::nullopt}}};
  size_t entry_budget = SIZE_MAX;
  auto table = list_thread_descriptors(thread_id, scan, entry_budget);
  return table ? std::optional((*table)[file.inode_id]) : std::nullopt;
}

bool has_started_after(pid_t process_id, pid_t other_process_id) {
  const std::optional<uint64_t> other_ticks = read_thread_start_ticks(other_process_id);
  return other_ticks && read_thread_start_ticks(process_id) > other_ticks;
}

std::set<InodeId> list_mapped_files(pid_t thread_id, dev_t device_number) {
  std::set<InodeId> inode_ids;
  for (const MemoryMapping& mapping : list_mappings(thread_id)) {
    if (mapping.device_number == device_number) {
      inode_ids.insert(mapping.inode_number);
    }
  }
  return inode_ids;
}

// Returns whether another process in the session of `mapper` has a descriptor of its handle.
bool probe_session(const HandleCandidates& mapper, std::vector<FileDescriptor>& duplicates) {
  const pid_t session_id = getsid(mapper.process_id);
  return std::ranges::any_of(system::list_processes(), [&](pid_t process_id) {
    if (process_id == mapper.process_id || process_id == getpid() ||
        getsid(process_id) != session_id) {
      return false;
    }
    HandleCandidates other{
        .process_id = process_id, .file = mapper.file, .file_handle = mapper.file_handle};
    std::ranges::move(probe_candidates(other), std::back_inserter(duplicates));
    return other.has_candidate();
  });
}

}  // namespace

bool scan_descriptors(DescriptorScan& scan, size_t entry_budget) {
  const std::vector<pid_t> thread_ids = list_table_owners(scan.process_id, entry_budget);
  for (const pid_t thread_id : thread_ids) {
    auto table = list_thread_descriptors(thread_id, scan, entry_budget);
    if (entry_budget == 0) {
      return false;
    }
    for (auto& [inode_id, descriptors] : scan.descriptors) {
      if (thread_id == thread_ids.front()) {
        descriptors = table ? std::optional((*table)[inode_id]) : std::nullopt;
      } else if (descriptors && (!table || table->contains(inode_id))) {
        descriptors->push_back(-1);  // It is in another table.
      }
    }
  }
  return true;
}

bool has_live_thread(pid_t process_id) {
  size_t entry_budget = SIZE_MAX;
  return has_address_space(process_id) ||
         has_address_space(list_table_owners(process_id, entry_budget).front());
}

std::vector<FileDescriptor> probe_candidates(HandleCandidates& candidates) {
  std::vector<FileDescriptor> duplicates;
  const auto has_other_handle = [&](pid_t thread_id, int descriptor) {
    FileDescriptor owner = duplicate_descriptor(candidates.process_id, thread_id, descriptor);
    if (!owner.is_valid()) {
      // If the thread has exited, another one may still use its table.
      const auto open_descriptors = list_descriptors(thread_id, candidates.file);
      return open_descriptors && std::ranges::count(*open_descriptors, descriptor) == 0 &&
             has_address_space(thread_id);
    }
    const int duplicate = duplicates.emplace_back(std::move(owner)).get();
    // The process may have reused the number for a file of another file system.
    if (const std::optional<bool> is_same_file = is_descriptor_of_file(duplicate, candidates.file);
        !is_same_file.value_or(false)) {
      return is_same_file.has_value();
    }
    return ioctl(duplicate, kCompareHandleCommand, candidates.file_handle) == 0;
  };
  std::vector<int>& remaining = candidates.descriptors.emplace();
  if (has_started_after(candidates.process_id, candidates.orphan_id)) {
    candidates.may_have_mapping = false;
    return duplicates;
  }
  size_t entry_budget = SIZE_MAX;
  const std::vector<pid_t> thread_ids = list_table_owners(candidates.process_id, entry_budget);
  for (const pid_t thread_id : thread_ids) {
    const auto descriptors = list_descriptors(thread_id, candidates.file);
    if (!descriptors) {
      candidates.descriptors.reset();
      break;
    }
    std::ranges::remove_copy_if(*descriptors, std::back_inserter(remaining),
                                std::bind_front(has_other_handle, thread_id));
  }
  // A thread that has exited during the probe leaves its descriptors unknown.
  if (candidates.has_descriptor() && !std::ranges::all_of(thread_ids, has_address_space)) {
    if (has_live_thread(candidates.process_id)) {
      std::ranges::move(probe_candidates(candidates), std::back_inserter(duplicates));
      return duplicates;
    }
    if (!candidates.is_caller) {
      candidates.descriptors->clear();
    }
  }
  if (std::exchange(candidates.may_have_mapping, false) && !candidates.has_candidate()) {
    candidates.mapped_inode_ids =
        list_mapped_files(thread_ids.front(), candidates.file.device_number);
    candidates.may_have_mapping =
        candidates.mapped_inode_ids->contains(candidates.file.inode_id) &&
        !(candidates.has_other_handle && probe_session(candidates, duplicates));
  }
  return duplicates;
}

}  // namespace epochfs::fuse
