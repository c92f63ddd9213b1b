#include "server/node/map_exchange.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "model/cluster_map.h"
#include "model/map_history.h"
#include "model/restore_plan.h"
#include "proto/message.pb.h"

namespace epochfs::server {

const char* find_map_conflict(const ShardNodeOptions& options, const proto::ClusterMap& map) {
  if (!is_valid_cluster_map(map) || !have_same_bootstrap(map, options.file_map)) {
    return "the cluster files differ in the number of servers, shard_count or replica_count";
  }
  return have_diverged(map, options.cluster_map)
             ? "one data directory is from another file system, from before a restore that "
               "undid its changes, or a copy that is too old to be verified"
             : nullptr;
}

void offer_cluster_map(const ShardNodeOptions& options, const proto::ClusterMap& map,
                       std::optional<ServerId> peer_id) {
  if (map.version() > options.cluster_map.version() && find_map_conflict(options, map) == nullptr) {
    options.on_newer_map(map, peer_id);
  }
}

void send_newer_map(const ShardNodeOptions& options, uint64_t known_version,
                    const Requester& requester) {
  if (options.cluster_map.version() > known_version &&
      known_version >= *options.disputed_map_version) {
    proto::Message message;
    *message.mutable_cluster_map() = options.cluster_map;
    requester.send_notification(std::move(message));
  }
}

bool exchange_cluster_map(const ShardNodeOptions& options, const proto::Message& message,
                          const proto::Credential& credential, const Requester& requester) {
  const bool is_from_server = credential.role() == proto::ROLE_SERVER;
  proto::Message reply;
  if (message.has_cluster_map_request()) {
    *reply.mutable_cluster_map() = options.cluster_map;
  } else if (is_from_server && message.has_server_probe()) {
    // Such a server has bootstrapped groups of its own, so it must stay down and get no replica.
    const proto::ClusterMap& map = message.server_probe().cluster_map();
    *options.disputed_map_version = find_diverged_version(map, options.cluster_map);
    if (const char* conflict =
            message.server_probe().has_cluster_map() ? find_map_conflict(options, map) : nullptr) {
      spdlog::error(
          "this server cannot join the cluster, which was bootstrapped with server_count={} "
          "shard_count={}: {}. "
          "If the other server is from before a restore, stop that one. Otherwise start this one "
          "with the original cluster file and an empty data directory",
          map.bootstrap_server_count(), map.bootstrap_shard_count(), conflict);
      if (is_valid_cluster_map(map) && have_same_bootstrap(map, options.file_map) &&
          replaces_cluster(map, get_cluster_id(options.cluster_map))) {
        options.on_newer_map(map, /*peer_id=*/std::nullopt);
      }
      return true;
    }
    offer_cluster_map(options, map);
    proto::ServerReport& report = *reply.mutable_server_report();
    report.set_server_id(options.server_id);
    report.set_map_version(options.cluster_map.version());
    report.set_max_format_version(kLatestFormatVersion);
    report.set_announced_format_version(get_announced_format_version(options.cluster_map));
    report.set_capacity_bytes(options.server_capacity_bytes);
  } else {
    if (is_from_server && message.has_replica_hello()) {
      if (options.cluster_map.version() >= message.replica_hello().disputed_map_version()) {
        offer_cluster_map(options, message.replica_hello().cluster_map(),
                          message.replica_hello().server_id());
      }
      send_newer_map(options, message.replica_hello().cluster_map().version(), requester);
    }
    return false;
  }
  requester.send_reply(std::move(reply));
  return true;
}

void send_not_leader(const ShardNodeOptions& options, proto::NotLeader hint,
                     const Requester& requester) {
  if (options.cluster_map.version() != 0) {
    *hint.mutable_cluster_map() = options.cluster_map;
  }
  proto::Message reply;
  *reply.mutable_not_leader() = std::move(hint);
  requester.send_reply(std::move(reply));
}

}  // namespace epochfs::server
