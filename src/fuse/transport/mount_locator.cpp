#include "fuse/transport/mount_locator.h"

#include <absl/functional/function_ref.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/fuse.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <filesystem>
#include <set>
#include <utility>

#include "system/mount_table.h"
#include "system/thread_files.h"

namespace epochfs::fuse {
namespace {

// Returns true to end the search.
using PathVisitor = absl::FunctionRef<bool(const std::string&)>;

dev_t decode_device_number(const struct statx& status) {
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

FileDescriptor open_by_handle(const FileDescriptor& directory, uint64_t node_id) {
  // The layout of fuse_encode_fh: the halves of the node id, and the generation.
  constexpr int kHandleType = 0x81;
  const std::array<uint32_t, 3> words{static_cast<uint32_t>(node_id >> 32),
                                      static_cast<uint32_t>(node_id), 0};
  alignas(file_handle) std::array<char, sizeof(file_handle) + sizeof(words)> buffer{};
  auto* handle = new (buffer.data()) file_handle{sizeof(words), kHandleType};
  std::memcpy(buffer.data() + sizeof(file_handle), words.data(), sizeof(words));
  return FileDescriptor(open_by_handle_at(directory.get(), handle, O_PATH | O_CLOEXEC));
}

bool visit_open_paths(pid_t thread_id, PathVisitor visitor) {
  if (visitor(system::get_thread_path(thread_id, "cwd"))) {
    return true;
  }
  std::error_code error;
  for (std::filesystem::directory_iterator link(system::get_thread_path(thread_id, "fd"), error);
       link != end(link); link.increment(error)) {
    if (visitor(link->path())) {
      return true;
    }
  }
  return false;
}

bool visit_mount_points(pid_t thread_id, dev_t device_number, PathVisitor visitor) {
  const std::string device_text = fmt::format("{}:{}", major(device_number), minor(device_number));
  std::string table;
  std::getline(system::open_thread_file(thread_id, "mountinfo"), table, '\0');
  return std::ranges::any_of(system::parse_mount_table(table), [&](const auto& entry) {
    return entry.device_number == device_text &&
           visitor(system::get_thread_path(thread_id, "root") + entry.mount_path.string());
  });
}

bool visit_all_mount_points(dev_t device_number, PathVisitor visitor) {
  std::set<std::filesystem::path> namespace_names;
  return std::ranges::any_of(system::list_other_threads(), [&](pid_t thread_id) {
    std::error_code error;
    const std::filesystem::path name =
        std::filesystem::read_symlink(system::get_thread_path(thread_id, "ns/mnt"), error);
    return !error && namespace_names.insert(name).second &&
           visit_mount_points(thread_id, device_number, visitor);
  });
}

}  // namespace

struct statx read_status(int descriptor, int flags) {
  struct statx status{};
  statx(descriptor, "", flags | AT_EMPTY_PATH, STATX_BASIC_STATS, &status);
  return status;
}

MountLocator::MountLocator(std::string mount_path, InodeId root_id)
    : mount_path_(std::move(mount_path)), root_id_(root_id) {
  const FileDescriptor root(open(mount_path_.c_str(), O_PATH | O_CLOEXEC));
  device_number_ = decode_device_number(read_status(root.get(), AT_STATX_DONT_SYNC));
}

FileDescriptor MountLocator::open_root() const {
  return open_inode(root_id_, FUSE_ROOT_ID, /*thread_id=*/0);
}

FileDescriptor MountLocator::open_file(InodeId inode_id, uint64_t node_id, int flags,
                                       pid_t thread_id) const {
  return file_openers_->run_open([&] {
    const FileDescriptor path = open_inode(inode_id, node_id, thread_id);
    return FileDescriptor(
        open(fmt::format("/proc/self/fd/{}", path.get()).c_str(), flags | O_CLOEXEC));
  });
}

bool MountLocator::is_opening_mount(pid_t thread_id) const {
  return mount_openers_->contains_thread(thread_id);
}

bool MountLocator::is_opening_file(pid_t thread_id) const {
  return file_openers_->contains_thread(thread_id);
}

bool MountLocator::OpeningThreads::contains_thread(pid_t thread_id) {
  const MutexLock lock(mutex_);
  return thread_ids_.contains(thread_id);
}

FileDescriptor MountLocator::OpeningThreads::run_open(
    absl::FunctionRef<FileDescriptor()> open_file) {
  {
    const MutexLock lock(mutex_);
    thread_ids_.insert(gettid());
  }
  FileDescriptor result = open_file();
  const MutexLock lock(mutex_);
  thread_ids_.erase(gettid());
  return result;
}

FileDescriptor MountLocator::open_mount(const FileDescriptor& directory) const {
  return mount_openers_->run_open(
      [&] { return FileDescriptor(openat(directory.get(), ".", O_RDONLY | O_CLOEXEC)); });
}

FileDescriptor MountLocator::open_inode(InodeId inode_id, uint64_t node_id, pid_t thread_id) const {
  FileDescriptor result;
  bool has_found_mount = false;
  bool may_use_handle = true;
  const auto try_path = [&](const std::string& path) {
    FileDescriptor file(open(path.c_str(), O_PATH | O_CLOEXEC));
    const struct statx status = read_status(file.get(), AT_STATX_DONT_SYNC);
    if (status.stx_mask == 0 || decode_device_number(status) != device_number_) {
      return false;
    }
    has_found_mount = true;
    if (status.stx_ino == inode_id) {
      result = std::move(file);
    } else if (may_use_handle && S_ISDIR(status.stx_mode)) {
      const FileDescriptor directory = open_mount(file);
      may_use_handle = !directory.is_valid();
      result = open_by_handle(directory, node_id);
    }
    return result.is_valid();
  };
  const auto try_mount_points = [&](pid_t user_thread_id) {
    return !has_found_mount && visit_mount_points(user_thread_id, device_number_, try_path);
  };
  const bool is_open = try_path(mount_path_) || try_mount_points(getpid()) ||
                       try_mount_points(thread_id) || visit_open_paths(thread_id, try_path) ||
                       visit_open_paths(getpid(), try_path);
  if (!is_open && !has_found_mount) {
    visit_all_mount_points(device_number_, try_path);
  }
  return result;
}

}  // namespace epochfs::fuse
