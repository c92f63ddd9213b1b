#include "system/mount_point.h"

#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <unistd.h>

#include <vector>

#include "system/external_program.h"

namespace epochfs::system {
namespace {

const MountEntry* find_mount_at(const std::vector<MountEntry>& table,
                                const std::filesystem::path& path) {
  const MountEntry* mount = find_mount_entry(table, path);
  return mount != nullptr && mount->is_epochfs() && mount->mount_path == path ? mount : nullptr;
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
  if (geteuid() != 0) {
    return run_external_program({"fusermount3", "-u", "-z", "--", resolved_path});
  }
  if (umount2(resolved_path.c_str(), MNT_FORCE | MNT_DETACH | UMOUNT_NOFOLLOW) != 0) {
    return make_system_error(fmt::format("cannot unmount {:?}", resolved_path.string()));
  }
  return {};
}

Result<std::filesystem::path> prepare_mount_point(
    const std::filesystem::path& path, const std::function<bool(const MountEntry&)>& has_daemon) {
  ASSIGN_OR_RETURN(const std::vector<MountEntry> table, read_mount_table());
  ASSIGN_OR_RETURN(std::filesystem::path resolved, resolve_path(table, path));
  if (const MountEntry* mount = find_mount_at(table, resolved)) {
    if (has_daemon(*mount)) {
      return make_error(std::errc::device_or_resource_busy, "{:?} is already mounted",
                        path.string());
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

}  // namespace epochfs::system
