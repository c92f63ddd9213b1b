#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "model/cluster_map.h"

namespace epochfs::config {

// The content of the cluster file, which every server and edge reads. Its map founds the cluster.
// docs/cluster.example.toml
// describes its keys.
struct ClusterConfig {
  std::string name;
  proto::ClusterMap cluster_map;
  std::vector<std::string> previous_server_addresses;
  bool is_backup_test = false;
};

// Reads and validates the file, and places the shards. The placement depends only on the numbers of
// servers, shards and replicas.
[[nodiscard]] Result<ClusterConfig> load_cluster_config(const std::filesystem::path& path);

// Adds `backup_test = true` to the file, and keeps its other content, owner and mode.
[[nodiscard]] Result<void> mark_backup_test(const std::filesystem::path& path);

}  // namespace epochfs::config
