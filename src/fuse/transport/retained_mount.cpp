#include "fuse/transport/retained_mount.h"

#include <string>
#include <utility>

#include "system/detached_mount.h"

namespace epochfs::fuse {

// The descriptor of an initialized connection selects its superblock.
Result<void> RetainedMount::create_mount() {
  Result<FileDescriptor> mount =
      system::make_detached_mount("fuse", {{"fd", std::to_string(device_descriptor_)}});
  is_claimed_ = mount.has_value();
  ASSIGN_OR_RETURN(mount_, std::move(mount));
  is_created_ = true;
  return {};
}

std::shared_ptr<RetainedMount> MountRetainer::get_reference() {
  std::shared_ptr<RetainedMount> mount = mount_.lock();
  if (!mount) {
    mount = std::shared_ptr<RetainedMount>(
        new RetainedMount(device_descriptor_),
        [jobs = jobs_](RetainedMount* unused) { jobs->submit_job([unused] { delete unused; }); });
    mount_ = mount;
  }
  return mount;
}

}  // namespace epochfs::fuse
