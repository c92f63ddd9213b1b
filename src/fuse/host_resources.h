#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace epochfs {

// Detaches itself once `descriptor` is closed and nothing is mounted from it.
struct LoopDevice {
  std::string path;
  FileDescriptor descriptor;
};

// Needs root.
[[nodiscard]] Result<LoopDevice> attach_loop_device(const FileDescriptor& backing_file);

// Returns a loop device without content, as the source of a fuseblk mount.
[[nodiscard]] Result<LoopDevice> attach_placeholder_device();

// Whether the kernel sends SYNCFS to fuseblk mounts.
[[nodiscard]] bool has_syncfs_support();

// Runs `arguments`, searching PATH, and fails unless the program exits with status 0.
[[nodiscard]] Result<void> run_program(std::vector<std::string> arguments);

// Unmounts the epochfs mount on exactly `resolved_path`, if any, even if it is busy or dead. As
// root, also fails its pending requests.
[[nodiscard]] Result<void> detach_mount(const std::filesystem::path& resolved_path);

// Returns the resolved mount point. Removes an epochfs mount on it whose daemon is dead, and fails
// if there is a live one.
[[nodiscard]] Result<std::filesystem::path> prepare_mount_point(const std::filesystem::path& path);

}  // namespace epochfs
