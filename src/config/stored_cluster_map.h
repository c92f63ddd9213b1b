#pragma once

#include <filesystem>
#include <optional>

#include "base/result.h"
#include "proto/cluster.pb.h"

// The newest cluster map that a server has seen, in a file of its data directory.
namespace epochfs::config {

[[nodiscard]] Result<void> store_cluster_map(const std::filesystem::path& data_directory,
                                             const proto::ClusterMap& map);
// Returns std::nullopt if the file is absent or damaged, because the other servers supply the map
// again. Fails on an unknown format version.
[[nodiscard]] Result<std::optional<proto::ClusterMap>> load_stored_cluster_map(
    const std::filesystem::path& data_directory);

}  // namespace epochfs::config
