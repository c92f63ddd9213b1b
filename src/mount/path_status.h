#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/result.h"
#include "system/mount_table.h"

namespace epochfs::mount {

struct PathStatus {
  system::MountEntry mount;
  nlohmann::json report;
  // An error if the path may lead through a symlink into another mount than `mount`.
  Result<void> resolution;
};

// Returns the status of the mount that holds `path`. The daemon resolves symlinks without a lease.
// If it cannot, the kernel resolves them, within a timeout.
[[nodiscard]] Result<PathStatus> query_path_status(const std::filesystem::path& path);

}  // namespace epochfs::mount
