#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "base/result.h"
#include "proto/cluster.pb.h"

namespace epochfs {

inline constexpr uint32_t kMaxServerCount = 256;
inline constexpr uint32_t kMaxShardCount = 1024;
inline constexpr uint32_t kMaxEdgesPerSite = 9;

// The content of the cluster file, which every server and edge reads. docs/cluster.example.toml
// describes its keys.
struct ClusterConfig {
  std::string name;
  proto::ClusterMap cluster_map;
};

// Reads and validates the file, and places the shards. The placement depends only on the numbers of
// servers, shards and replicas.
[[nodiscard]] Result<ClusterConfig> load_cluster_config(const std::filesystem::path& path);

}  // namespace epochfs
