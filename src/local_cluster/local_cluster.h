#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "net/link_conditions.h"
#include "proto/cluster.pb.h"

namespace epochfs::local_cluster {

// The parameters of a new cluster. Quantities are in the syntax of config/quantity.h.
struct LocalClusterOptions {
  uint32_t server_count = 5;
  uint32_t shard_count = 0;    // 0 selects the default of the cluster file.
  uint32_t replica_count = 0;  // Likewise.
  uint32_t site_count = 1;
  uint32_t edges_per_site = 3;
  uint32_t mount_count = 2;
  // These run, but belong to the cluster only after `epochfs admin` adds them. The edges are in the
  // first site.
  uint32_t spare_server_count = 0;
  uint32_t spare_edge_count = 0;
  std::string round_trip_time = "40ms";
  std::string bandwidth = "1Gbit";
  std::string lease = "20s";
  std::string rebuild_delay = "10min";
  std::string capacity = "0";
  std::vector<std::string> mount_options;
};

inline constexpr uint32_t kMaxLocalMountCount = 1000;
// The name of a client credential that belongs to no node.
inline constexpr std::string_view kAdminName = "admin";

// The files of a cluster whose nodes all run on this machine.
struct ClusterLayout {
  std::filesystem::path directory;  // Canonical.

  [[nodiscard]] std::filesystem::path get_config_path() const { return directory / "cluster.toml"; }
  // What the cluster file does not describe: mounts and emulated links.
  [[nodiscard]] std::filesystem::path get_settings_path() const { return directory / "local.toml"; }
  [[nodiscard]] std::filesystem::path get_authority_directory() const {
    return directory / "authority";
  }
  [[nodiscard]] std::filesystem::path get_credential_path(std::string_view name) const {
    return directory / "credentials" / fmt::format("{}.pem", name);
  }
  [[nodiscard]] std::filesystem::path get_links_path() const { return directory / "run" / "links"; }
};

struct LocalNode {
  std::string name;
  proto::Role role = proto::ROLE_UNSPECIFIED;
  std::string address;                 // Empty for a mount.
  std::vector<std::string> arguments;  // Of the epochfs program.
  std::filesystem::path data_directory;
  std::filesystem::path log_path;
  std::filesystem::path pid_path;
  std::filesystem::path mount_point;  // Empty for a server or an edge.
};

struct LocalCluster {
  ClusterLayout layout;
  proto::ClusterMap cluster_map;  // The newest that a server had stored at the time of loading.
  net::LinkTopology topology;
  std::vector<LocalNode> nodes;  // Servers, then edges, then mounts.
};

// Resolves `directory`, which need not exist.
[[nodiscard]] ClusterLayout make_cluster_layout(const std::filesystem::path& directory);

// Chooses unused loopback addresses and writes the two configuration files.
[[nodiscard]] Result<void> write_cluster_files(const ClusterLayout& layout,
                                               const LocalClusterOptions& options);

[[nodiscard]] Result<LocalCluster> load_local_cluster(const ClusterLayout& layout);

}  // namespace epochfs::local_cluster
