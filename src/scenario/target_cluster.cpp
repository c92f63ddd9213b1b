#include "scenario/target_cluster.h"

#include <csignal>
#include <ctime>
#include <fstream>

#include "local_cluster/process.h"

namespace epochfs::scenario {
namespace {

std::vector<local_cluster::Process> find_servers(const local_cluster::LocalCluster& cluster) {
  std::vector<local_cluster::Process> servers;
  for (const local_cluster::LocalNode& node : cluster.nodes) {
    if (auto process = local_cluster::Process::find(node.pid_path);
        process && node.role == proto::ROLE_SERVER) {
      servers.push_back(std::move(*process));
    }
  }
  return servers;
}

uint64_t read_peak_resident_bytes(pid_t pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string word; status >> word && word != "VmHWM:";) {
  }
  uint64_t size_kib = 0;
  status >> size_kib;
  return size_kib * kKiB;
}

}  // namespace

TargetCluster make_target_cluster(local_cluster::LocalCluster cluster) {
  TargetCluster target{.credential_path =
                           cluster.layout.get_credential_path(local_cluster::kAdminName)};
  const auto& addresses = cluster.cluster_map.server_addresses();
  target.server_addresses = {addresses.begin(), addresses.end()};
  for (const net::LinkTopology::Site& site : cluster.topology.sites) {
    target.sites.push_back(
        {site.name, std::chrono::duration<double>(site.round_trip_time).count()});
  }
  for (const local_cluster::LocalNode& node : cluster.nodes) {
    if (!node.mount_point.empty()) {
      target.mount_points.push_back(node.mount_point);
    }
  }
  target.local = std::move(cluster);
  return target;
}

Result<void> kill_servers(const local_cluster::LocalCluster& cluster, bool kills_all) {
  for (const local_cluster::Process& server : find_servers(cluster)) {
    server.send_signal(SIGKILL);
    if (!server.wait_for_exit(std::chrono::minutes(1))) {
      return make_error(std::errc::timed_out, "server pid={} did not exit", server.get_pid());
    }
    if (!kills_all) {
      break;
    }
  }
  return {};
}

ServerUsage get_server_usage(const local_cluster::LocalCluster& cluster) {
  ServerUsage usage;
  for (const local_cluster::Process& server : find_servers(cluster)) {
    clockid_t clock_id = 0;
    timespec time{};
    if (clock_getcpuclockid(server.get_pid(), &clock_id) == 0) {
      clock_gettime(clock_id, &time);
    }
    usage.cpu_seconds += static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
    usage.peak_resident_bytes =
        std::max(usage.peak_resident_bytes, read_peak_resident_bytes(server.get_pid()));
  }
  return usage;
}

}  // namespace epochfs::scenario
