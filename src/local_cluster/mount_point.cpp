#include "local_cluster/mount_point.h"

#include <sys/mount.h>
#include <unistd.h>

#include "fuse/host_resources.h"
#include "fuse/mount_table.h"

namespace epochfs {

Result<void> detach_mount(const std::filesystem::path& path) {
  const Result<MountEntry> mount = find_epochfs_mount(path);
  if (!mount || mount->mount_path != path) {
    return {};
  }
  if (geteuid() != 0) {
    return run_program({"fusermount3", "-u", "-z", "--", path});
  }
  if (umount2(path.c_str(), MNT_FORCE | MNT_DETACH | UMOUNT_NOFOLLOW) != 0) {
    return make_system_error(fmt::format("cannot unmount {:?}", path.string()));
  }
  return {};
}

}  // namespace epochfs
