#pragma once

#include <functional>
#include <utility>

#include "proto/message.pb.h"
#include "simulated_cluster/simulated_cluster.h"

namespace epochfs::server {

inline proto::ClusterStatusReply get_cluster_status(SimulatedCluster& cluster,
                                                    ShardId shard_id = kRootShardId) {
  proto::Message request;
  request.mutable_cluster_status_request()->set_include_waiters(true);
  return cluster.send_request(shard_id, request).value().cluster_status_reply();
}

// Resets the connection of each request between shards that `is_dropped` selects.
inline void drop_peer_requests(SimulatedCluster& cluster,
                               std::function<bool(const proto::PeerRequest&)> is_dropped) {
  cluster.get_network().set_message_filter(
      [is_dropped = std::move(is_dropped)](const SimulatedProcess&, const SimulatedProcess&,
                                           const proto::Message& message) {
        return !message.has_peer_request() || !is_dropped(message.peer_request());
      });
}

inline void deliver_all_messages(SimulatedCluster& cluster) {
  drop_peer_requests(cluster, [](const proto::PeerRequest&) { return false; });
}

// Adds a process whose credential differs from that of every other host.
inline SimulatedProcess& add_foreign_process(SimulatedCluster& cluster, proto::Role role) {
  ProcessOptions options{.address = "foreign"};
  options.credential.set_credential_id(999);
  options.credential.set_role(role);
  return cluster.get_world().add_process(options);
}

}  // namespace epochfs::server
