#include "server/host/server_host.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "model/cluster_map.h"
#include "model/map_history.h"
#include "model/restore_plan.h"

namespace epochfs::server {
namespace {

constexpr Duration kRetryDelay = std::chrono::seconds(5);

}  // namespace

ServerHost::ServerHost(ServerPlatform& platform, ShardNodeOptions options)
    : platform_(platform), options_(std::move(options)) {
  options_.cluster_map = apply_cluster_file(std::move(options_.cluster_map), options_.file_map);
  options_.on_newer_map = [this](const proto::ClusterMap& map, std::optional<ServerId> peer_id) {
    platform_.post_task([this, map, peer_id] { adopt_map(map, peer_id); }, Duration::zero());
  };
}

Result<void> ServerHost::start_nodes() {
  const std::scoped_lock lock(mutex_);
  return update_nodes();
}

void ServerHost::visit_replicas(absl::FunctionRef<void(ShardId, ShardNode&)> visitor) {
  const std::scoped_lock lock(mutex_);
  for (auto& element : slots_) {
    if (ShardNode* replica = element.second.replica.get()) {
      platform_.run_on_shard(element.first, [&](Runtime&) { visitor(element.first, *replica); });
    }
  }
}

// A restart must find the addresses of every replica's peers, so the map is stored before its use.
void ServerHost::adopt_map(proto::ClusterMap map, std::optional<ServerId> peer_id) {
  const std::scoped_lock lock(mutex_);
  // An emptied server may have taken its map from one that a restore has missed.
  const bool is_diverged = have_diverged(map, options_.cluster_map);
  if (is_diverged
          ? !replaces_cluster(map, get_cluster_id(options_.cluster_map)) || !erase_empty_replicas()
          : map.version() <= options_.cluster_map.version()) {
    return;
  }
  // An empty server can join any history, and a single peer may have an abandoned one.
  if (options_.cluster_map.version() == 0 && !map.origins().empty() && peer_id &&
      !confirm_history(map, *peer_id)) {
    return;
  }
  map = apply_cluster_file(std::move(map), options_.file_map);
  const Result<void> result = platform_.store_map(map);
  for (auto& element : slots_) {
    if (ShardNode* replica = element.second.replica.get()) {
      platform_.run_on_shard(element.first,
                             [&](Runtime&) { replica->set_placement_outdated(!result); });
    }
  }
  if (!result) {
    spdlog::error("cannot store map_version={}: {}", map.version(), result.error().message);
    schedule_map_retry(std::move(map));
    return;
  }
  if (contains_server(map.removed_server_ids(), options_.server_id)) {
    spdlog::info("server_id={} is removed from the cluster and can be stopped", options_.server_id);
  }
  options_.cluster_map = std::move(map);
  offered_maps_.clear();
  update_nodes_until_success();
}

bool ServerHost::confirm_history(const proto::ClusterMap& map, ServerId peer_id) {
  offered_maps_[peer_id] = map;
  const proto::ShardPlacement& placement = get_placement(map, kRootShardId);
  const auto has_history = [&](ServerId server_id) {
    const auto offer = offered_maps_.find(server_id);
    return server_id == options_.server_id ||
           (offer != offered_maps_.end() && !have_diverged(map, offer->second));
  };
  return std::ranges::count_if(list_host_ids(placement), has_history) >
         placement.server_ids_size() / 2;
}

bool ServerHost::erase_empty_replicas() {
  for (const bool is_erasing : {false, true}) {
    for (auto& element : slots_) {
      Slot& slot = element.second;
      const bool has_replica = slot.replica != nullptr;
      bool is_empty = false;
      platform_.run_on_shard(element.first, [&](Runtime&) {
        is_empty = has_replica ? slot.replica->is_empty() : !platform_.has_storage(element.first);
        if (is_empty && is_erasing) {
          slot = {};
        }
      });
      if (!is_empty) {
        update_nodes_until_success();
        return false;
      }
      if (is_erasing && has_replica && !platform_.erase_storage(element.first)) {
        return false;
      }
    }
  }
  PROBE("server.replaced_history_left");
  spdlog::warn("server_id={} holds no data of its replaced cluster, and joins the restored one",
               options_.server_id);
  return true;
}

// If no server could store the map, no leader may be left to repeat it.
void ServerHost::schedule_map_retry(proto::ClusterMap map) {
  if (std::exchange(is_map_retry_scheduled_, true)) {
    return;
  }
  platform_.post_task(
      [this, map = std::move(map)] {
        std::unique_lock lock(mutex_);
        is_map_retry_scheduled_ = false;
        lock.unlock();
        adopt_map(map, /*peer_id=*/std::nullopt);
      },
      kRetryDelay);
}

void ServerHost::update_nodes_until_success() {
  const Result<void> result = update_nodes();
  if (result || std::exchange(is_retry_scheduled_, true)) {
    return;
  }
  spdlog::error("cannot apply map_version={}: {}", options_.cluster_map.version(),
                result.error().message);
  platform_.post_task(
      [this] {
        const std::scoped_lock lock(mutex_);
        is_retry_scheduled_ = false;
        update_nodes_until_success();
      },
      kRetryDelay);
}

Result<void> ServerHost::update_nodes() {
  Result<void> result;
  ShardNodeOptions options = options_;
  for (; options.shard_id < count_placements(options.cluster_map); ++options.shard_id) {
    const Result<void> node_result = update_node(options, slots_[options.shard_id]);
    result = result ? node_result : result;
  }
  return result;
}

// Only a replica knows whether its group still needs it, so existing storage is always opened.
Result<void> ServerHost::update_node(const ShardNodeOptions& options, Slot& slot) {
  const ShardId shard_id = options.shard_id;
  Result<void> result;
  if (slot.replica == nullptr &&
      (is_hosted_on(get_placement(options.cluster_map, shard_id), options.server_id) ||
       platform_.has_storage(shard_id))) {
    result = start_replica(options, slot);
  }
  bool is_removed = false;
  platform_.run_on_shard(shard_id, [&](Runtime& runtime) {
    if (slot.replica != nullptr) {
      slot.replica->set_cluster_map(options.cluster_map);
      is_removed = slot.replica->is_removed();
    }
    if (slot.vacant != nullptr) {
      slot.vacant->set_cluster_map(options.cluster_map);
    } else if (slot.replica == nullptr || is_removed) {
      slot.replica.reset();
      slot.vacant = std::make_unique<VacantNode>(runtime, options);
    }
  });
  if (!is_removed) {
    return result;
  }
  PROBE("server.replica_erased");
  spdlog::info("shard_id={} server_id={}: erasing the replica", shard_id, options.server_id);
  return platform_.erase_storage(shard_id);
}

Result<void> ServerHost::start_replica(ShardNodeOptions options, Slot& slot) {
  ASSIGN_OR_RETURN(const ServerPlatform::Storage storage, platform_.open_storage(options));
  platform_.run_on_shard(options.shard_id, [&](Runtime& runtime) {
    slot.vacant.reset();
    slot.replica = make_shard_node(runtime, storage.log, storage.store, std::move(options));
  });
  return {};
}

}  // namespace epochfs::server
