#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <future>
#include <memory>
#include <optional>
#include <thread>

#include "cli/daemon.h"
#include "cli/disk_server_platform.h"
#include "config/cluster_config.h"
#include "config/quantity.h"
#include "config/stored_cluster_map.h"
#include "model/restore_plan.h"
#include "proto/message.pb.h"
#include "runtime/revocation_set.h"
#include "server/host/revocation_service.h"
#include "server/host/server_host.h"
#include "server/shard_metrics.h"
#include "shared_cache/cache_service.h"
#include "storage/disk_budget.h"
#include "storage/file.h"

namespace epochfs::cli {
namespace {

constexpr Duration kHandoverTimeout = std::chrono::seconds(2);
constexpr Duration kHandoverPollInterval = std::chrono::milliseconds(5);
constexpr Duration kAddressProbeTimeout = std::chrono::seconds(3);
constexpr uint64_t kMaxDeltaBaseCount = 1U << 21U;  // Their index takes 92 MB.

struct ServerOptions {
  DaemonOptions daemon;
  uint64_t cache_bytes = 1280 * kMiB;
  uint64_t delta_cache_limit_bytes = 64 * kGiB;
  raft::ReplicaOptions replica;
};

void hand_over_leaderships(server::ServerHost& host) {
  const auto deadline = std::chrono::steady_clock::now() + kHandoverTimeout;
  host.visit_replicas([](ShardId, server::ShardNode& node) { node.begin_shutdown(); });
  for (bool is_transferring = true;
       is_transferring && std::chrono::steady_clock::now() < deadline;) {
    std::this_thread::sleep_for(kHandoverPollInterval);
    is_transferring = false;
    host.visit_replicas([&](ShardId, server::ShardNode& node) {
      is_transferring |= node.is_transferring_leadership();
    });
  }
}

// Added servers come with added shards, so the mean stays about the same as the cluster grows.
size_t get_mean_replica_count(const proto::ClusterMap& map) {
  const size_t server_count = map.server_addresses_size();
  const size_t total_count =
      static_cast<size_t>(map.shards_size()) * map.shards(0).server_ids_size();
  return (total_count + server_count - 1) / server_count;
}

config::NodeIdentity make_identity(const config::ClusterConfig& config, ServerId server_id) {
  const proto::ClusterMap& map = config.cluster_map;
  return {.cluster_name = config.name,
          .node_name = fmt::format("server {}", server_id),
          .placement = fmt::format("{} servers, shard_count {}, replica_count {}",
                                   map.server_addresses_size(), map.shards_size(),
                                   map.shards(0).server_ids_size())};
}

// The cache takes an eighth of the reserve, and gives it up long before the disk is full.
shared_cache::CacheServiceOptions fit_delta_cache_to_disk(const ServerOptions& options,
                                                          const std::string& cluster_name,
                                                          uint64_t reserve_bytes) {
  const uint64_t capacity_bytes = std::min(options.delta_cache_limit_bytes, reserve_bytes / 8);
  return {.disk = {.path = std::filesystem::absolute(options.daemon.data_directory / "delta-cache"),
                   .identity = cluster_name,
                   .capacity_bytes = capacity_bytes,
                   .max_record_count = std::min(capacity_bytes / (2 * kKiB), kMaxDeltaBaseCount),
                   .min_free_bytes = std::min(reserve_bytes, 4 * kGiB),
                   .is_write_through = true},
          .peer_role = proto::ROLE_SERVER};
}

// A copy that kept its cluster id could end the sessions of its original.
Result<void> check_bootstrap_addresses(const proto::ClusterMap& stored_map,
                                       const config::ClusterConfig& config) {
  std::optional<std::string> lost_address;
  for (ServerId server_id = 0; server_id < stored_map.bootstrap_server_count(); ++server_id) {
    const std::string& address = stored_map.server_addresses(static_cast<int>(server_id));
    if (contains_server(stored_map.removed_server_ids(), server_id)) {
      continue;  // The cluster file may list any address for it.
    }
    if (std::ranges::count(config.cluster_map.server_addresses(), address) != 0 ||
        std::ranges::count(config.previous_server_addresses, address) != 0) {
      return {};
    }
    lost_address = address;
  }
  if (!lost_address) {
    return {};
  }
  return make_error(std::errc::invalid_argument,
                    "the cluster file has none of the server addresses of this data directory. For "
                    "a copy of a backup, run `epochfs restore`. If the cluster itself has moved, "
                    "add `previous_servers = [{:?}]` to the cluster file",
                    *lost_address);
}

bool is_server_answering(net::ThreadedRuntime& runtime, const std::string& address) {
  std::promise<bool> promise;
  std::future<bool> future = promise.get_future();
  std::unique_ptr<Connection> connection;
  const auto finish_probe = [&](bool has_answer) {
    if (connection != nullptr) {
      promise.set_value(has_answer);
      connection.reset();
    }
  };
  runtime.run_serialized([&] {
    connection = runtime.connect({.address = address, .service_id = kRevocationServiceId});
    connection->set_handlers({.on_message = [&](const proto::Message&) { finish_probe(true); },
                              .on_closed = [&](const Error&) { finish_probe(false); }});
    proto::Message request;
    request.mutable_revocations();
    connection->send_message(std::move(request));
  });
  future.wait_for(kAddressProbeTimeout);
  runtime.run_serialized([&] { finish_probe(false); });
  return future.get();
}

Result<void> run_server(const ServerOptions& options) {
  ASSIGN_OR_RETURN(const config::ClusterConfig config,
                   config::load_cluster_config(options.daemon.config_path));
  const proto::ClusterMap& map = config.cluster_map;
  const ServerId server_id = options.daemon.id;
  const bool is_bootstrap_server = std::cmp_less(server_id, map.server_addresses_size());
  if (server_id >= kMaxServerCount ||
      (!is_bootstrap_server && options.daemon.network.listen_address.empty())) {
    return make_error(std::errc::invalid_argument,
                      "--id {} is out of range: {} lists {} servers. A server from `epochfs admin "
                      "add-server` needs --listen",
                      server_id, options.daemon.config_path.string(), map.server_addresses_size());
  }
  ASSIGN_OR_RETURN(
      const Daemon daemon,
      start_daemon(options.daemon, is_bootstrap_server ? map.server_addresses(server_id) : "",
                   proto::ROLE_SERVER, make_identity(config, server_id), config.is_backup_test));
  ASSIGN_OR_RETURN(const std::optional<proto::ClusterMap> stored_map,
                   config::load_newest_cluster_map(options.daemon.data_directory));
  if (stored_map) {
    if (is_backup_test(*stored_map) != config.is_backup_test) {
      return make_error(
          std::errc::invalid_argument,
          "the cluster file has backup_test={}, but `epochfs restore --test` was {}applied to "
          "the data directory",
          config.is_backup_test, config.is_backup_test ? "not " : "");
    }
    RETURN_IF_ERROR(check_bootstrap_addresses(*stored_map, config));
    daemon.network->add_revocations(stored_map->restore_plan().revocations());
  }

  const size_t replica_count = get_mean_replica_count(map);
  const uint64_t capacity_bytes =
      storage::make_disk_budget(daemon.disk_bytes, replica_count).capacity_bytes;
  spdlog::info("hosting {} replicas with a capacity of {}",
               count_hosted_replicas(stored_map.value_or(map), server_id),
               config::format_size_bytes(capacity_bytes));
  DiskServerPlatform platform(daemon, {.data_directory = options.daemon.data_directory,
                                       .cache_bytes = options.cache_bytes,
                                       .min_replica_count = replica_count});
  server::ServerHost host(
      platform, {.cluster_map = stored_map.value_or(map),
                 .file_map = map,
                 .server_id = server_id,
                 .server_capacity_bytes = capacity_bytes,
                 .get_disk_headroom_bytes =
                     [&disk = *daemon.disk_monitor] { return disk.get_headroom_bytes(); },
                 .is_freeing_disk_space = [&platform] { return platform.is_freeing_disk_space(); },
                 .replica = options.replica});
  net::ThreadedRuntime& cache_runtime =
      daemon.network->create_runtime(shared_cache::kCacheServiceId);
  std::optional<shared_cache::CacheService> delta_cache;
  cache_runtime.run_serialized([&] {
    delta_cache.emplace(cache_runtime, fit_delta_cache_to_disk(options, config.name,
                                                               daemon.disk_bytes - capacity_bytes));
  });
  net::ThreadedRuntime& revocation_runtime = daemon.network->create_runtime(kRevocationServiceId);
  std::optional<server::RevocationService> revocation_service;
  revocation_runtime.run_serialized([&] {
    revocation_service.emplace(revocation_runtime,
                               [&daemon] { return daemon.network->store_revocations(); });
  });
  const absl::Cleanup stop_threads = [&platform] { platform.stop_threads(); };
  // No cluster file changes the addresses of added servers, so a copy would join the original's
  // Raft groups. This process does not listen yet.
  if (!is_bootstrap_server && stored_map &&
      std::cmp_less(server_id, stored_map->server_addresses_size())) {
    if (const std::string& address = stored_map->server_addresses(static_cast<int>(server_id));
        address != options.daemon.network.listen_address &&
        is_server_answering(revocation_runtime, address)) {
      return make_error(std::errc::address_in_use,
                        "--id {} has address={}, at which another server runs. For a copy of a "
                        "backup, run `epochfs restore`",
                        server_id, address);
    }
  }
  RETURN_IF_ERROR(
      storage::remove_durably(options.daemon.data_directory / config::kPendingRestoreFileName));
  RETURN_IF_ERROR(host.start_nodes());
  RETURN_IF_ERROR(daemon.network->start_listening());
  const MetricSource metrics([&](MetricList& list) {
    host.visit_replicas([&](ShardId shard_id, server::ShardNode& node) {
      server::add_shard_metrics(node, shard_id, list);
    });
  });
  wait_for_termination_signal(daemon);
  hand_over_leaderships(host);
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
  add_size_option(command, "--delta-cache", options->delta_cache_limit_bytes,
                  "Disk space for the bases of uploaded deltas, or 0 for none")
      ->default_str("64GiB");
  add_size_option(command, "--scrub-rate", options->replica.scrub_bytes_per_second,
                  "Data that each replica verifies per second during a scrub")
      ->default_str("8MiB");
  add_duration_option(command, "--scrub-interval", options->replica.scrub_interval,
                      "Time from the end of a replica's scrub to the start of the next")
      ->default_str("168h");
  net::NetworkNodeOptions& network = options->daemon.network;
  command
      .add_option("--revocation-file", network.revocation_path,
                  "Keeps the revocations across a restore of the data directory (default: the "
                  "credential's path with the suffix .revocations)")
      ->type_name("FILE");
  set_command_action(command, [options, &network]() -> Result<void> {
    if (const uint64_t rate = options->replica.scrub_bytes_per_second;
        rate < kMiB || rate > 64 * kGiB) {
      return make_error(std::errc::invalid_argument,
                        "--scrub-rate={} is not between 1MiB and 64GiB", rate);
    }
    if (network.revocation_path.empty()) {
      network.revocation_path = network.credential_path.string() + ".revocations";
    }
    return run_server(*options);
  });
}

}  // namespace epochfs::cli
