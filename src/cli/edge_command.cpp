#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <string>

#include "cli/daemon.h"
#include "config/cluster_config.h"
#include "config/quantity.h"
#include "edge/edge_node.h"
#include "shared_cache/cache_service.h"
#include "storage/disk_budget.h"
#include "storage/storage_directory.h"

namespace epochfs::cli {
namespace {

struct EdgeOptions {
  DaemonOptions daemon;
  std::string site_name;
  uint64_t cache_limit_bytes = 64 * kGiB;
};

Result<std::string> find_edge_address(const proto::ClusterMap& map, const EdgeOptions& options) {
  // The cluster file does not list an edge from `epochfs admin add-edge`.
  if (!options.daemon.network.listen_address.empty()) {
    return options.daemon.network.listen_address;
  }
  const std::string path = options.daemon.config_path.string();
  const auto site = std::ranges::find(map.sites(), options.site_name, &proto::Site::name);
  if (site == map.sites().end()) {
    return make_error(std::errc::invalid_argument, "--site {:?} is not a site of {}",
                      options.site_name, path);
  }
  if (std::cmp_greater_equal(options.daemon.id, site->edge_addresses_size())) {
    return make_error(std::errc::invalid_argument,
                      "--id {} is out of range: {} lists {} edges for site {:?}", options.daemon.id,
                      path, site->edge_addresses_size(), options.site_name);
  }
  return site->edge_addresses(options.daemon.id);
}

// The log takes up to twice the capacity plus the slack, and the ballast an eighth of the disk.
edge::EdgeNodeOptions fit_edge_to_disk(uint64_t disk_bytes) {
  edge::EdgeNodeOptions options;
  options.capacity_bytes = std::min(options.capacity_bytes, disk_bytes / 4);
  options.log_slack_bytes = std::min(options.log_slack_bytes, disk_bytes / 6);
  return options;
}

// The cache takes only what the log and the ballast cannot need, and shrinks if other files take
// it.
disk_cache::DiskCacheOptions fit_cache_to_disk(const EdgeOptions& options,
                                               const std::string& cluster_name,
                                               uint64_t disk_bytes) {
  const edge::EdgeNodeOptions log = fit_edge_to_disk(disk_bytes);
  const uint64_t log_bytes = (2 * log.capacity_bytes) + log.log_slack_bytes;
  const uint64_t capacity_bytes =
      std::min(options.cache_limit_bytes, disk_bytes - log_bytes - (disk_bytes / 4));
  return {.path = std::filesystem::absolute(options.daemon.data_directory / "office-cache"),
          .identity = cluster_name,
          .capacity_bytes = capacity_bytes,
          .max_record_count = capacity_bytes / (4 * kKiB),
          .write_queue_bytes = 256 * kMiB,
          .min_free_bytes = log_bytes,
          .is_write_through = true};
}

Result<void> run_edge(const EdgeOptions& options) {
  ASSIGN_OR_RETURN(const config::ClusterConfig config,
                   config::load_cluster_config(options.daemon.config_path));
  ASSIGN_OR_RETURN(const std::string address, find_edge_address(config.cluster_map, options));
  const config::NodeIdentity identity{.cluster_name = config.name,
                                      .node_name = fmt::format("edge {}", options.daemon.id),
                                      .placement = fmt::format("site {}", options.site_name)};
  ASSIGN_OR_RETURN(const Daemon daemon, start_daemon(options.daemon, address, proto::ROLE_EDGE,
                                                     identity, config.is_backup_test));

  net::ThreadedRuntime& runtime = daemon.network->create_runtime(0);
  storage::DiskMonitor& disk = *daemon.disk_monitor;
  const storage::StorageDirectoryOptions storage_options{
      .path = options.daemon.data_directory / "epochs",
      .has_store = false,
      .is_sync_inline = true,
      .segment_bytes = storage::make_disk_budget(daemon.disk_bytes, 1).segment_bytes,
      .on_disk_full = [&disk] { disk.wait_for_space(); },
      .on_damage = restart_process};
  ASSIGN_OR_RETURN(const std::unique_ptr<storage::StorageDirectory> storage,
                   storage::open_storage_directory(runtime, storage_options));
  edge::EdgeNodeOptions node_options = fit_edge_to_disk(daemon.disk_bytes);
  node_options.is_disk_full = [&disk] { return disk.get_headroom_bytes() == 0; };
  node_options.has_retired_log = storage->has_retired_files();
  spdlog::info("storing up to {} of epochs",
               config::format_size_bytes(node_options.capacity_bytes));
  const disk_cache::DiskCacheOptions cache_options =
      fit_cache_to_disk(options, config.name, daemon.disk_bytes);
  net::ThreadedRuntime& cache_runtime =
      daemon.network->create_runtime(shared_cache::kCacheServiceId);
  std::unique_ptr<shared_cache::CacheService> cache;
  cache_runtime.run_serialized([&] {
    cache = std::make_unique<shared_cache::CacheService>(
        cache_runtime, shared_cache::CacheServiceOptions{cache_options});
  });
  // In the background, so that no save waits for a task of the cache.
  node_options.on_revocations = [&](const proto::CredentialRevocations& revocations) {
    daemon.network->add_revocations(revocations);
    runtime.run_in_background(
        [&, revocations] {
          cache_runtime.run_serialized([&] { cache->add_revocations(revocations); });
        },
        [] {});
  };
  std::unique_ptr<edge::EdgeNode> node;
  runtime.run_serialized(
      [&] { node = edge::make_edge_node(runtime, storage->get_log(), node_options); });
  const absl::Cleanup stop_network = [&daemon] { daemon.network->stop(); };
  const MetricSource metrics([&](MetricList& list) {
    runtime.run_serialized([&] {
      list.add_metric("edge_stored_bytes", "Size of the stored epochs.", node->get_stored_bytes());
    });
    cache_runtime.run_serialized([&] {
      list.add_metric("edge_cache_bytes", "Size of the office cache.", cache->get_stored_bytes());
    });
    list.add_metric("edge_cache_capacity_bytes", "Limit on the size of the office cache.",
                    cache_options.capacity_bytes);
    list.add_metric("edge_capacity_bytes", "Limit on the size of the stored epochs.",
                    node_options.capacity_bytes);
  });
  RETURN_IF_ERROR(daemon.network->start_listening());
  wait_for_termination_signal(daemon);
  return {};
}

}  // namespace

void add_edge_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("edge", "Run an office edge, which makes saves local");
  const auto options = std::make_shared<EdgeOptions>();
  command.add_option("--site", options->site_name, "This edge's site in the cluster file")
      ->required();
  add_size_option(command, "--office-cache", options->cache_limit_bytes,
                  "Limit on this edge's part of the office cache, or 0 for none (default: 64GiB)");
  add_daemon_options(command, options->daemon);
  set_command_action(command, [options] { return run_edge(*options); });
}

}  // namespace epochfs::cli
