#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/result.h"
#include "system/mount_table.h"

namespace epochfs::mount {

struct PathStatus {
  system::MountEntry mount;
  nlohmann::json report;
};

// Returns the status of the mount that holds `path`. It neither waits for a lease nor recalls one,
// so within a mount it follows only the symlinks that the daemon has cached.
[[nodiscard]] Result<PathStatus> query_path_status(const std::filesystem::path& path);

}  // namespace epochfs::mount
