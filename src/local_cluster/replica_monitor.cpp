#include "local_cluster/replica_monitor.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "client/link/session_opener.h"

namespace epochfs {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(50);

}  // namespace

Result<std::unique_ptr<ReplicaMonitor>> ReplicaMonitor::create(const LocalCluster& cluster) {
  ASSIGN_OR_RETURN(
      std::unique_ptr<NetworkNode> network,
      NetworkNode::create({.credential_path = cluster.layout.get_credential_path(kAdminName)}));
  return std::make_unique<ReplicaMonitor>(std::move(network), cluster.cluster_map);
}

ReplicaMonitor::ReplicaMonitor(std::unique_ptr<NetworkNode> network,
                               const proto::ClusterMap& cluster_map)
    : network_(std::move(network)),
      runtime_(network_->create_runtime(0)),
      cluster_map_(cluster_map),
      timer_(runtime_) {
  runtime_.run_serialized([&] {
    link_.emplace(runtime_, make_link_options(cluster_map, kRootShardId));
    request_status();
  });
}

bool ReplicaMonitor::is_server_healthy(ServerId server_id) const {
  proto::ClusterStatusReply status;
  runtime_.run_serialized([&] { status = status_; });
  if (status.shards_size() != cluster_map_.shards_size()) {
    return false;
  }
  for (int shard_id = 0; shard_id < status.shards_size(); ++shard_id) {
    if (std::ranges::count(cluster_map_.shards(shard_id).server_ids(), server_id) !=
        std::ranges::count(status.shards(shard_id).healthy_server_ids(), server_id)) {
      return false;
    }
  }
  return true;
}

void ReplicaMonitor::request_status() {
  proto::Message request;
  request.mutable_cluster_status_request();
  link_->send_request(std::move(request), Channel::kControl, [this](const proto::Message& reply) {
    status_ = reply.cluster_status_reply();
    timer_.start_once(kPollInterval, [this] { request_status(); });
  });
}

}  // namespace epochfs
