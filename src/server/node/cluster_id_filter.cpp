#include "server/node/cluster_id_filter.h"

#include <spdlog/spdlog.h>

#include <optional>
#include <utility>

#include "base/probe.h"
#include "model/restore_plan.h"
#include "proto/message.pb.h"

namespace epochfs::server {

bool ClusterIdFilter::refuse_message(const proto::Message& message, const Connection& connection,
                                     const Requester& requester) {
  const proto::ClusterMap& map = options_.cluster_map;
  const std::optional<uint64_t> peer_cluster_id = connection.get_peer_cluster_id();
  // The probe of a replacing cluster stops this server from passing its map to an empty one.
  if (!peer_cluster_id || !has_cluster_id(map) || *peer_cluster_id == get_cluster_id(map) ||
      replaces_cluster(message.server_probe().cluster_map(), get_cluster_id(map))) {
    return false;
  }
  PROBE("node.other_cluster_refused");
  const proto::Credential& credential = connection.get_peer_credential();
  if (logged_credential_ids_.insert(credential.credential_id()).second) {
    spdlog::warn(
        "shard_id={}: refusing credential name={:?} with cluster_id={:x}, because this server has "
        "cluster_id={:x}. One of them belongs to a restored copy",
        options_.shard_id, credential.name(), *peer_cluster_id, get_cluster_id(map));
  }
  if (credential.role() == proto::ROLE_CLIENT && replaces_cluster(map, *peer_cluster_id)) {
    proto::Message notification;
    notification.mutable_history_loss()->set_reason("the cluster was restored from a backup");
    requester.send_notification(std::move(notification));
    // Release 0.3.0 names no cluster, so even its new mounts count as those of cluster_id=0.
    if (message.has_cluster_map_request()) {
      requester.send_failure({std::errc::protocol_not_supported,
                              "the cluster was restored from a backup; mount it again, with "
                              "release 0.4.0 or later"});
    }
  } else if (!message.has_raft() && !message.has_replica_hello()) {
    proto::Message reply;
    reply.mutable_not_leader()->set_is_other_cluster(true);
    requester.send_reply(std::move(reply));
  }
  return true;
}

}  // namespace epochfs::server
