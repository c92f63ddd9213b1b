#include "fuse/host_resources.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/utsname.h>
#include <sys/wait.h>
#include <unistd.h>

#include <sstream>
#include <utility>

#include "base/units.h"
#include "fuse/control_socket.h"
#include "fuse/mount_table.h"

namespace epochfs {
namespace {

// Another process may take a free device first.
constexpr int kLoopAttemptCount = 64;
constexpr std::pair kFirstSyncfsRelease{6, 18};

const MountEntry* find_mount_at(const std::vector<MountEntry>& table,
                                const std::filesystem::path& path) {
  const MountEntry* mount = find_mount_entry(table, path);
  return mount != nullptr && mount->is_epochfs() && mount->mount_path == path ? mount : nullptr;
}

}  // namespace

Result<LoopDevice> attach_loop_device(const FileDescriptor& backing_file) {
  const FileDescriptor control(open("/dev/loop-control", O_RDWR | O_CLOEXEC));
  if (!control.is_valid()) {
    return make_system_error("cannot open /dev/loop-control");
  }
  loop_config config{.fd = static_cast<uint32_t>(backing_file.get())};
  config.info.lo_flags = LO_FLAGS_AUTOCLEAR;
  for (int attempt = 1;; ++attempt) {
    const int index = ioctl(control.get(), LOOP_CTL_GET_FREE);
    if (index < 0) {
      return make_system_error("cannot find a free loop device");
    }
    std::string path = fmt::format("/dev/loop{}", index);
    FileDescriptor device(open(path.c_str(), O_RDWR | O_CLOEXEC));
    if (device.is_valid() && ioctl(device.get(), LOOP_CONFIGURE, &config) == 0) {
      return LoopDevice{std::move(path), std::move(device)};
    }
    if ((errno != EBUSY && errno != ENXIO) || attempt == kLoopAttemptCount) {
      return make_system_error(fmt::format("cannot attach {}", path));
    }
  }
}

Result<LoopDevice> attach_placeholder_device() {
  const FileDescriptor file(memfd_create("epochfs", MFD_CLOEXEC));
  if (!file.is_valid() || ftruncate(file.get(), kMiB) != 0) {
    return make_system_error("cannot create the backing file of a loop device");
  }
  return attach_loop_device(file);
}

bool has_syncfs_support() {
  utsname system{};
  uname(&system);
  std::pair release{0, 0};
  char separator = 0;
  std::istringstream(system.release) >> release.first >> separator >> release.second;
  return release >= kFirstSyncfsRelease;
}

Result<void> run_program(std::vector<std::string> arguments) {
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  pid_t pid = 0;
  errno = posix_spawnp(&pid, pointers[0], nullptr, nullptr, pointers.data(), environ);
  int status = 0;
  if (errno != 0 || waitpid(pid, &status, 0) != pid) {
    return make_system_error(fmt::format("cannot run {}", arguments[0]));
  }
  if (status != 0) {
    return make_error(std::errc::io_error, "{} failed with wait_status={}", arguments[0], status);
  }
  return {};
}

Result<void> detach_mount(const std::filesystem::path& resolved_path) {
  ASSIGN_OR_RETURN(const std::vector<MountEntry> table, read_mount_table());
  if (find_mount_at(table, resolved_path) == nullptr) {
    return {};
  }
  if (geteuid() != 0) {
    return run_program({"fusermount3", "-u", "-z", "--", resolved_path});
  }
  if (umount2(resolved_path.c_str(), MNT_FORCE | MNT_DETACH | UMOUNT_NOFOLLOW) != 0) {
    return make_system_error(fmt::format("cannot unmount {:?}", resolved_path.string()));
  }
  return {};
}

Result<std::filesystem::path> prepare_mount_point(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::vector<MountEntry> table, read_mount_table());
  ASSIGN_OR_RETURN(std::filesystem::path resolved, resolve_path(table, path));
  if (const MountEntry* mount = find_mount_at(table, resolved)) {
    if (has_control_listener(*mount)) {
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

}  // namespace epochfs
