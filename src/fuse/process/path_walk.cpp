#include "fuse/process/path_walk.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/fsuid.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <deque>

#include "base/file_descriptor.h"
#include "fuse/process/thread_status.h"
#include "system/thread_files.h"

namespace epochfs::fuse {
namespace {

constexpr int kMaxSymlinkCount = 40;  // The kernel's MAXSYMLINKS.

struct statx read_cached_status(int descriptor) {
  struct statx status{};
  statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO | STATX_MNT_ID,
        &status);
  return status;
}

// Affects only this thread, unlike glibc's setgroups.
void set_file_system_credentials(const ThreadStatus& status) {
  static const int kDumpableFlag = prctl(PR_GET_DUMPABLE);  // Each change of an id clears it.
  syscall(SYS_setgroups, status.group_ids.size(), status.group_ids.data());
  setfsgid(status.file_system_group_id);
  setfsuid(status.file_system_user_id);
  prctl(PR_SET_DUMPABLE, kDumpableFlag);
}

std::deque<std::string> split_path(std::string_view path) {
  return absl::StrSplit(std::string(path), '/', absl::SkipEmpty());
}

bool walk_components(dev_t device_number, const FileDescriptor& root, FileDescriptor directory,
                     std::deque<std::string> names) {
  const struct statx root_status = read_cached_status(root.get());
  for (int symlink_count = 0; !names.empty();) {
    const std::string name = std::move(names.front());
    names.pop_front();
    const struct statx status = read_cached_status(directory.get());
    if (name == ".." && status.stx_mnt_id == root_status.stx_mnt_id &&
        status.stx_ino == root_status.stx_ino) {
      continue;
    }
    const bool is_on_mount = makedev(status.stx_dev_major, status.stx_dev_minor) == device_number;
    const open_how options{
        .flags = O_PATH | O_NOFOLLOW | O_CLOEXEC,
        .resolve = static_cast<uint64_t>(is_on_mount ? RESOLVE_NO_XDEV : RESOLVE_CACHED)};
    FileDescriptor child(static_cast<int>(
        syscall(SYS_openat2, directory.get(), name.c_str(), &options, sizeof(options))));
    if (!child.is_valid()) {
      return is_on_mount && errno == ESTALE;
    }
    if (!S_ISLNK(read_cached_status(child.get()).stx_mode)) {
      directory = std::move(child);
      continue;
    }
    std::array<char, PATH_MAX + 1> target{};
    if (!is_on_mount || ++symlink_count > kMaxSymlinkCount ||
        readlinkat(child.get(), "", target.data(), PATH_MAX) <= 0) {
      return false;
    }
    const std::deque<std::string> target_names = split_path(target.data());
    names.insert(names.begin(), target_names.begin(), target_names.end());
    if (target[0] == '/') {
      directory = FileDescriptor(fcntl(root.get(), F_DUPFD_CLOEXEC, 0));
    }
  }
  return false;
}

}  // namespace

bool walk_path(dev_t device_number, pid_t thread_id, std::string_view start_link,
               std::string_view path) {
  const auto open_link = [thread_id](std::string_view name) {
    return FileDescriptor(
        open(system::get_thread_path(thread_id, name).c_str(), O_PATH | O_CLOEXEC));
  };
  const FileDescriptor root = open_link("root");
  FileDescriptor start = open_link(start_link);
  const std::optional<ThreadStatus> caller = read_thread_status(thread_id);
  const std::optional<ThreadStatus> own_status = read_thread_status(gettid());
  if (!caller || !own_status || !root.is_valid()) {
    return false;
  }
  set_file_system_credentials(*caller);
  const absl::Cleanup restore_credentials = [&] { set_file_system_credentials(*own_status); };
  return walk_components(device_number, root, std::move(start), split_path(path));
}

}  // namespace epochfs::fuse
