#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "local_cluster/local_cluster.h"

namespace epochfs::scenario {

// The cluster under test, as one load machine sees it.
struct TargetCluster {
  struct Site {
    std::string name;
    double round_trip_seconds = 0;
  };

  std::vector<std::string> server_addresses;
  std::filesystem::path credential_path;
  std::vector<Site> sites;  // Those of this machine's clients. Not empty.
  std::vector<std::filesystem::path> mount_points;
  std::optional<local_cluster::LocalCluster> local;  // Absent for servers on other machines.
};

[[nodiscard]] TargetCluster make_target_cluster(local_cluster::LocalCluster cluster);

// Kills one server, or all, with SIGKILL.
Result<void> kill_servers(const local_cluster::LocalCluster& cluster, bool kills_all);

struct ServerUsage {
  double cpu_seconds = 0;            // Of all running servers, since they started.
  uint64_t peak_resident_bytes = 0;  // Of the largest server.
};

[[nodiscard]] ServerUsage get_server_usage(const local_cluster::LocalCluster& cluster);

}  // namespace epochfs::scenario
