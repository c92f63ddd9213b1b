#include "local_cluster/replica_monitor.h"

#include <chrono>
#include <utility>

#include "model/cluster_map.h"
#include "proto/message.pb.h"

namespace epochfs::local_cluster {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(50);

}  // namespace

Result<std::unique_ptr<ReplicaMonitor>> ReplicaMonitor::create(const LocalCluster& cluster) {
  ASSIGN_OR_RETURN(std::unique_ptr<net::NetworkNode> network,
                   net::NetworkNode::create(
                       {.credential_path = cluster.layout.get_credential_path(kAdminName)}));
  return std::make_unique<ReplicaMonitor>(std::move(network), cluster.cluster_map);
}

ReplicaMonitor::ReplicaMonitor(std::unique_ptr<net::NetworkNode> network,
                               const proto::ClusterMap& cluster_map)
    : network_(std::move(network)),
      runtime_(network_->create_runtime(0)),
      cluster_map_(cluster_map),
      timer_(runtime_) {
  runtime_.run_serialized([&] {
    link_.emplace(runtime_, client::make_link_options(cluster_map, kRootShardId));
    request_status();
  });
}

bool ReplicaMonitor::is_server_healthy(ServerId server_id) const {
  proto::ClusterStatusReply status;
  proto::ClusterMap map;
  runtime_.run_serialized([&] {
    status = status_;
    map = cluster_map_;
  });
  if (status.shards_size() != map.shards_size()) {
    return false;
  }
  for (int shard_id = 0; shard_id < status.shards_size(); ++shard_id) {
    if (contains_server(map.shards(shard_id).server_ids(), server_id) &&
        !contains_server(status.shards(shard_id).healthy_server_ids(), server_id)) {
      return false;
    }
  }
  return true;
}

void ReplicaMonitor::request_status() {
  proto::Message request;
  request.mutable_cluster_map_request();
  link_->send_request(request, client::Channel::kControl,
                      [this](const proto::Message& reply) { cluster_map_ = reply.cluster_map(); });
  request.mutable_cluster_status_request()->set_include_waiters(true);
  link_->send_request(std::move(request), client::Channel::kControl,
                      [this](const proto::Message& reply) {
                        status_ = reply.cluster_status_reply();
                        timer_.start_once(kPollInterval, [this] { request_status(); });
                      });
}

}  // namespace epochfs::local_cluster
