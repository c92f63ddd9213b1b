#pragma once

#include <sys/types.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "model/identifiers.h"
#include "system/mount_table.h"

// A command proves that its caller can reach an object by passing a descriptor to the daemon.
namespace epochfs::mount {

struct OpenedObject {
  system::MountEntry mount;
  InodeId inode_id = 0;
  bool is_mount_root = false;
};

// `process_id` has the descriptor's mount in its namespace; 0 is this process. Sends no request to
// the file system.
[[nodiscard]] Result<OpenedObject> describe_descriptor(int descriptor, pid_t process_id = 0);

struct OpenedPath {
  FileDescriptor descriptor;
  OpenedObject object;
  // {"opened": PATH, "rest": PATH}, both C-escaped. The first leads from the root of the daemon's
  // mount to the object, and the second from there to the argument.
  nlohmann::json argument;
};

enum class OpenedPart : uint8_t {
  kWhole,  // Without following a final symlink.
  kParent,
  kExistingAncestor,
};

// Fails unless that part of `path` is in an epochfs mount.
[[nodiscard]] Result<OpenedPath> open_path(const std::filesystem::path& path, OpenedPart part);

}  // namespace epochfs::mount
