#include "mount/connection_files.h"

#include <fcntl.h>
#include <poll.h>

#include <sstream>
#include <string>

#include "system/detached_mount.h"
#include "system/fuse_control.h"

namespace epochfs::mount {

// A connection is named after the kernel's encoding of its device number.
Result<FileDescriptor> open_connection_file(const system::MountEntry& mount,
                                            std::string_view file_name, int flags) {
  constexpr uint32_t kMinorBitCount = 20;
  uint32_t major_number = 0;
  uint32_t minor_number = 0;
  char separator = 0;
  std::istringstream(mount.device_number) >> major_number >> separator >> minor_number;
  const std::string name =
      fmt::format("{}/{}", major_number << kMinorBitCount | minor_number, file_name);
  ASSIGN_OR_RETURN(const FileDescriptor directory, system::make_detached_mount("fusectl", {}));
  FileDescriptor file(openat(directory.get(), name.c_str(), flags | O_CLOEXEC));
  if (!file.is_valid()) {
    return make_system_error(fmt::format("cannot open /sys/fs/fuse/connections/{}", name));
  }
  return file;
}

// The kernel removes the files of a connection when it destroys the superblock.
bool is_aborted_in_use(int device_descriptor, const FileDescriptor& connection_directory) {
  pollfd device{.fd = device_descriptor, .events = 0, .revents = 0};
  return poll(&device, 1, 0) == 1 && system::read_request_count(connection_directory.get());
}

}  // namespace epochfs::mount
