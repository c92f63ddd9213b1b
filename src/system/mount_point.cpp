#include "system/mount_point.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"

namespace epochfs::system {
namespace {

constexpr auto kMountLockTimeout = std::chrono::seconds(10);
constexpr auto kMountLockRetryInterval = std::chrono::milliseconds(10);

// An abstract socket name needs no writable directory, and opening the mount point could start an
// automount. Any user can bind that name, so the wait has a timeout.
FileDescriptor lock_mount_point(const std::filesystem::path& path) {
  FileDescriptor lock(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "epochfs-mount-{:016x}", std::filesystem::hash_value(path));
  const auto deadline = std::chrono::steady_clock::now() + kMountLockTimeout;
  while (bind(lock.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 &&
         errno == EADDRINUSE && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kMountLockRetryInterval);
  }
  return lock;
}

tl::unexpected<Error> make_mounted_error(const std::filesystem::path& path) {
  return make_error(std::errc::device_or_resource_busy, "{:?} is already mounted", path.string());
}

const MountEntry* find_mount_at(const std::vector<MountEntry>& table,
                                const std::filesystem::path& path) {
  const MountEntry* mount = find_mount_entry(table, path);
  return mount != nullptr && mount->is_epochfs() && mount->mount_path == path ? mount : nullptr;
}

bool is_connection_aborted(const MountEntry& mount) {
  struct statfs usage{};
  return statfs(mount.mount_path.c_str(), &usage) != 0 &&
         (errno == ENOTCONN || errno == ECONNABORTED);
}

// Sends no request for the last component, so the root of a blocked or dead mount has a result.
Result<std::string> look_up_device_number(const std::filesystem::path& path) {
  std::filesystem::path prefix = path.is_absolute() ? path : "." / path;
  struct statx attributes{};
  while (statx(AT_FDCWD, prefix.c_str(), AT_STATX_DONT_SYNC, 0, &attributes) != 0) {
    if ((errno != ENOENT && errno != ENOTDIR) || prefix == "." || prefix == prefix.root_path()) {
      return make_system_error(fmt::format("cannot look up {:?}", path.string()));
    }
    std::error_code error;
    const std::filesystem::path target = std::filesystem::read_symlink(prefix, error);
    prefix = error ? prefix.parent_path() : prefix.parent_path() / target;
  }
  return fmt::format("{}:{}", attributes.stx_dev_major, attributes.stx_dev_minor);
}

}  // namespace

Result<bool> is_mounted(const std::filesystem::path& resolved_path) {
  ASSIGN_OR_RETURN(const std::vector<MountEntry> table, read_mount_table());
  return find_mount_at(table, resolved_path) != nullptr;
}

Result<void> detach_mount(const std::filesystem::path& resolved_path) {
  ASSIGN_OR_RETURN(const bool has_mount, is_mounted(resolved_path));
  if (!has_mount) {
    return {};
  }
  if (umount2(resolved_path.c_str(), MNT_FORCE | MNT_DETACH | UMOUNT_NOFOLLOW) != 0) {
    return make_system_error(fmt::format("cannot unmount {:?}", resolved_path.string()));
  }
  return {};
}

Result<MountEntry> look_up_epochfs_mount(const std::filesystem::path& path) {
  if (path.empty()) {
    return make_error(std::errc::invalid_argument, "the path is empty");
  }
  ASSIGN_OR_RETURN(const std::string device_number, look_up_device_number(path));
  ASSIGN_OR_RETURN(const std::vector<MountEntry> table, read_mount_table());
  const auto mount = std::ranges::find(table, device_number, &MountEntry::device_number);
  if (mount == table.end() || !mount->is_epochfs()) {
    return make_error(std::errc::invalid_argument, "{:?} is not in an epochfs mount",
                      path.string());
  }
  return *mount;
}

Result<std::filesystem::path> prepare_mount_point(
    const std::filesystem::path& path, const std::function<bool(const MountEntry&)>& has_daemon) {
  ASSIGN_OR_RETURN(const std::vector<MountEntry> table, read_mount_table());
  ASSIGN_OR_RETURN(std::filesystem::path resolved, resolve_path(table, path));
  if (const MountEntry* mount = find_mount_at(table, resolved)) {
    if (has_daemon(*mount) || !is_connection_aborted(*mount)) {
      return make_mounted_error(path);
    }
    spdlog::info("removing the dead mount on path={:?}", resolved.string());
    RETURN_IF_ERROR(detach_mount(resolved));
  }
  if (std::error_code error; !std::filesystem::is_directory(resolved, error)) {
    return make_error(std::errc::not_a_directory, "mount point {:?} is not a directory",
                      path.string());
  }
  return resolved;
}

Result<void> mount_exclusively(const std::filesystem::path& resolved_path,
                               const std::function<Result<void>()>& mount) {
  const FileDescriptor lock = lock_mount_point(resolved_path);
  ASSIGN_OR_RETURN(const bool has_mount, is_mounted(resolved_path));
  return has_mount ? make_mounted_error(resolved_path) : mount();
}

}  // namespace epochfs::system
