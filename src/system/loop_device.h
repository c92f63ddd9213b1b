#pragma once

#include <string>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace epochfs::system {

// Detaches itself once `descriptor` is closed and nothing is mounted from it.
struct LoopDevice {
  std::string path;
  FileDescriptor descriptor;
};

// Needs root.
[[nodiscard]] Result<LoopDevice> attach_loop_device(const FileDescriptor& backing_file);

// Returns a loop device without content, as the source of a fuseblk mount.
[[nodiscard]] Result<LoopDevice> attach_placeholder_device();

}  // namespace epochfs::system
