#pragma once

#include <string_view>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "system/mount_table.h"

namespace epochfs::mount {

// Opens a file of the mount's directory in fusectl. It stays bound to this connection, even if a
// later mount gets the same device number. Needs root, or fusectl at /sys/fs/fuse/connections.
[[nodiscard]] Result<FileDescriptor> open_connection_file(const system::MountEntry& mount,
                                                          std::string_view file_name, int flags);

// Whether the connection of the FUSE device is aborted, and its superblock still exists.
// `connection_directory` is its directory in fusectl.
[[nodiscard]] bool is_aborted_in_use(int device_descriptor,
                                     const FileDescriptor& connection_directory);

}  // namespace epochfs::mount
