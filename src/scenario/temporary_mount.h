#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "base/result.h"
#include "scenario/target_cluster.h"

namespace epochfs::scenario {

// Mounts `cluster` with the comma-separated `options` in the site of client `client_index`, calls
// `body` with the mount point, and unmounts.
Result<void> run_with_temporary_mount(
    const TargetCluster& cluster, uint32_t client_index, const std::string& options,
    const std::function<Result<void>(const std::filesystem::path&)>& body);

}  // namespace epochfs::scenario
