#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "cli/daemon.h"
#include "config/cluster_config.h"
#include "config/quantity.h"
#include "server/cluster_map_service.h"
#include "server/shard_metrics.h"
#include "server/shard_node.h"
#include "storage/disk_budget.h"
#include "storage/periodic_thread.h"
#include "storage/storage_directory.h"

namespace epochfs {
namespace {

constexpr Duration kGarbageCollectionInterval = std::chrono::seconds(1);
constexpr uint64_t kMinCacheBytesPerReplica = 16 * kMiB;

struct ServerOptions {
  DaemonOptions daemon;
  uint64_t cache_bytes = 1280 * kMiB;
};

struct HostedReplica {
  ShardId shard_id = 0;
  ThreadedRuntime* runtime = nullptr;
  std::unique_ptr<StorageDirectory> storage;
  std::unique_ptr<ShardNode> node;
};

std::vector<HostedReplica> list_replicas(const proto::ClusterMap& map, ServerId server_id) {
  std::vector<HostedReplica> replicas;
  for (int shard_id = 0; shard_id < map.shards_size(); ++shard_id) {
    if (std::ranges::count(map.shards(shard_id).server_ids(), server_id) != 0) {
      replicas.push_back({.shard_id = static_cast<ShardId>(shard_id)});
    }
  }
  return replicas;
}

// One replica at a time, so that only one compaction needs temporary space.
void collect_garbage(const std::vector<HostedReplica>& replicas, const DiskMonitor& disk,
                     const std::stop_token& stop_token) {
  for (const HostedReplica& replica : replicas) {
    replica.storage->get_store().collect_garbage({.temporary_bytes = disk.get_free_bytes() / 2,
                                                  .is_space_scarce = disk.is_space_scarce(),
                                                  .stop_token = stop_token});
  }
}

void hand_over_leaderships(const std::vector<HostedReplica>& replicas) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(2);
  for (const HostedReplica& replica : replicas) {
    replica.runtime->run_serialized([&] { replica.node->begin_shutdown(); });
  }
  for (const HostedReplica& replica : replicas) {
    bool is_transferring = true;
    while (is_transferring && std::chrono::steady_clock::now() < deadline) {
      replica.runtime->run_serialized(
          [&] { is_transferring = replica.node->is_transferring_leadership(); });
      std::this_thread::sleep_for(std::chrono::milliseconds(is_transferring ? 5 : 0));
    }
  }
}

NodeIdentity make_identity(const ClusterConfig& config, ServerId server_id) {
  const proto::ClusterMap& map = config.cluster_map;
  return {.cluster_name = config.name,
          .node_name = fmt::format("server {}", server_id),
          .placement = fmt::format("{} servers, shard_count {}, replica_count {}",
                                   map.server_addresses_size(), map.shards_size(),
                                   map.shards(0).server_ids_size())};
}

Result<void> run_server(const ServerOptions& options) {
  ASSIGN_OR_RETURN(const ClusterConfig config, load_cluster_config(options.daemon.config_path));
  const proto::ClusterMap& map = config.cluster_map;
  const ServerId server_id = options.daemon.id;
  if (std::cmp_greater_equal(server_id, map.server_addresses_size())) {
    return make_error(std::errc::invalid_argument, "--id {} is out of range: {} lists {} servers",
                      server_id, options.daemon.config_path.string(), map.server_addresses_size());
  }
  ASSIGN_OR_RETURN(const Daemon daemon,
                   start_daemon(options.daemon, map.server_addresses(server_id), proto::ROLE_SERVER,
                                make_identity(config, server_id)));

  std::vector<HostedReplica> replicas = list_replicas(map, server_id);
  std::optional<ClusterMapService> map_service;
  const absl::Cleanup stop_network = [&daemon] { daemon.network->stop(); };
  DiskMonitor& disk = *daemon.disk_monitor;
  const DiskBudget budget = make_disk_budget(daemon.disk_bytes, replicas.size());
  spdlog::info("hosting {} replicas with a capacity of {}", replicas.size(),
               format_size_bytes(budget.capacity_bytes));
  for (HostedReplica& replica : replicas) {
    // The store and the shard's own cache get one half each.
    const uint64_t cache_bytes =
        std::max(options.cache_bytes / replicas.size(), kMinCacheBytesPerReplica) / 2;
    replica.runtime = &daemon.network->create_runtime(replica.shard_id);
    const StorageDirectoryOptions storage_options{
        .path = options.daemon.data_directory / fmt::format("shard-{}", replica.shard_id),
        .store_memory_bytes = cache_bytes,
        .segment_bytes = budget.segment_bytes,
        .on_disk_full = [&disk] { disk.wait_for_space(); }};
    ASSIGN_OR_RETURN(replica.storage, open_storage_directory(*replica.runtime, storage_options));
    replica.runtime->run_serialized([&] {
      replica.node = make_shard_node(
          *replica.runtime, replica.storage->get_log(), replica.storage->get_store(),
          {.cluster_map = map,
           .server_id = server_id,
           .shard_id = replica.shard_id,
           .server_capacity_bytes = budget.capacity_bytes,
           .get_disk_headroom_bytes = [&disk] { return disk.get_headroom_bytes(); },
           .cache_bytes = cache_bytes,
           .replica = {.flush_interval_bytes = budget.flush_interval_bytes,
                       .max_log_bytes = budget.max_log_bytes}});
    });
  }
  if (replicas.empty() || replicas.front().shard_id != kRootShardId) {
    ThreadedRuntime& runtime = daemon.network->create_runtime(kRootShardId);
    runtime.run_serialized([&] { map_service.emplace(runtime, map); });
  }
  const std::jthread collector = start_periodic_thread(
      kGarbageCollectionInterval,
      [&](const std::stop_token& stop_token) { collect_garbage(replicas, disk, stop_token); });
  const MetricSource metrics([&](MetricList& list) {
    for (const HostedReplica& replica : replicas) {
      replica.runtime->run_serialized(
          [&] { add_shard_metrics(*replica.node, replica.shard_id, list); });
    }
  });
  wait_for_termination_signal(daemon);
  hand_over_leaderships(replicas);
  return {};
}

}  // namespace

void add_server_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("server", "Run a datacenter server");
  const auto options = std::make_shared<ServerOptions>();
  add_daemon_options(command, options->daemon);
  add_size_option(command, "--cache-size", options->cache_bytes,
                  "Memory for the caches and write buffers of all replicas")
      ->default_str("1280MiB");
  set_command_action(command, [options] { return run_server(*options); });
}

}  // namespace epochfs
