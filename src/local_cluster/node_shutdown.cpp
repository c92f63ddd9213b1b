#include "local_cluster/node_shutdown.h"

#include <algorithm>
#include <chrono>
#include <csignal>
#include <optional>
#include <span>
#include <vector>

#include "local_cluster/process.h"
#include "system/mount_point.h"

namespace epochfs::local_cluster {
namespace {

using Clock = std::chrono::steady_clock;

// Enough for a mount to save its last epochs on the edges.
constexpr Duration kFlushTimeoutWithoutQuorum = std::chrono::seconds(3);
constexpr Duration kExitTimeout = std::chrono::seconds(30);

struct StoppingNode {
  const LocalNode* node;
  std::optional<Process> process;
};

// `nodes` starts with the servers, in order.
bool has_quorums(const proto::ClusterMap& map, std::span<const StoppingNode> nodes) {
  return std::ranges::all_of(map.shards(), [&](const proto::ShardPlacement& shard) {
    const auto running_count = std::ranges::count_if(shard.server_ids(), [&](uint32_t server_id) {
      if (server_id >= nodes.size()) {
        return false;
      }
      const std::optional<Process>& process = nodes[server_id].process;
      return process && !process->is_being_killed();
    });
    return 2 * running_count > shard.server_ids_size();
  });
}

void send_signals(std::span<const StoppingNode> nodes, int signal_number) {
  for (const StoppingNode& stopping : nodes) {
    if (stopping.process) {
      stopping.process->send_signal(signal_number);
    }
  }
}

Result<void> finish_node(const StoppingNode& stopping, Clock::time_point deadline) {
  const auto& [node, process] = stopping;
  const bool is_mount = !node->mount_point.empty();
  if (process && !process->wait_for_exit(std::max(deadline - Clock::now(), Duration::zero()))) {
    fmt::print(stderr, "epochfs: warning: killing {}, which did not {} in time\n", node->name,
               is_mount ? "flush" : "exit");
    process->send_signal(SIGKILL);
  }
  if (is_mount) {
    RETURN_IF_ERROR(system::detach_mount(node->mount_point));
  }
  if (process && !process->wait_for_exit(kExitTimeout)) {
    return make_error(std::errc::timed_out, "{} (PID {}) did not exit after SIGKILL", node->name,
                      process->get_pid());
  }
  Process::remove_pid_file(node->pid_path);
  return {};
}

// Continues after an error, and returns the first.
Result<void> terminate_nodes(std::span<const StoppingNode> nodes, Duration timeout) {
  send_signals(nodes, SIGTERM);
  const Clock::time_point deadline = Clock::now() + timeout;
  Result<void> result;
  for (const StoppingNode& stopping : nodes) {
    const Result<void> node_result = finish_node(stopping, deadline);
    result = result ? node_result : result;
  }
  return result;
}

}  // namespace

Result<void> stop_nodes(const LocalCluster& cluster, Duration flush_timeout) {
  if (const Result<net::LinkConditions> links =
          net::LinkConditions::open(cluster.layout.get_links_path())) {
    links->clear_partitions();
  }
  std::vector<StoppingNode> daemons;
  std::vector<StoppingNode> mounts;
  for (const LocalNode& node : cluster.nodes) {
    (node.role == proto::ROLE_CLIENT ? mounts : daemons)
        .push_back({&node, Process::find(node.pid_path)});
  }
  send_signals(daemons, SIGCONT);
  send_signals(mounts, SIGCONT);
  if (!has_quorums(cluster.cluster_map, daemons)) {
    flush_timeout = std::min(flush_timeout, kFlushTimeoutWithoutQuorum);
  }
  Result<void> mount_result = terminate_nodes(mounts, flush_timeout);
  RETURN_IF_ERROR(terminate_nodes(daemons, kExitTimeout));
  return mount_result;
}

}  // namespace epochfs::local_cluster
