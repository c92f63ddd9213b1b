#include "system/loop_device.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <utility>

#include "base/units.h"

namespace epochfs::system {
namespace {

// Another process may take a free device first.
constexpr int kLoopAttemptCount = 64;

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

}  // namespace epochfs::system
