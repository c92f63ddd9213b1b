#pragma once

#include <memory>
#include <optional>

#include "client/link/shard_link.h"
#include "local_cluster/local_cluster.h"
#include "net/network_node.h"
#include "runtime/timer.h"

namespace epochfs::local_cluster {

// Polls the status of the shards, bypassing the emulated links.
class ReplicaMonitor {
 public:
  [[nodiscard]] static Result<std::unique_ptr<ReplicaMonitor>> create(const LocalCluster& cluster);

  ReplicaMonitor(std::unique_ptr<net::NetworkNode> network, const proto::ClusterMap& cluster_map);
  ~ReplicaMonitor() { network_->stop(); }

  // Whether, in the latest status, each shard on the server has a leader that reports the server's
  // replica as healthy.
  [[nodiscard]] bool is_server_healthy(ServerId server_id) const;

 private:
  void request_status();

  std::unique_ptr<net::NetworkNode> network_;
  net::ThreadedRuntime& runtime_;
  proto::ClusterMap cluster_map_;
  std::optional<client::ShardLink> link_;
  Timer timer_;
  proto::ClusterStatusReply status_;
};

}  // namespace epochfs::local_cluster
