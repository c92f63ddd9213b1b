#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "server/node/cluster_id_filter.h"
#include "server/node/destination_filter.h"
#include "server/requester.h"
#include "server/shard_node.h"

namespace epochfs::server {

// Serves a shard's connections on a server without a replica of it: it exchanges the cluster map,
// and sends every request elsewhere.
class VacantNode {
 public:
  VacantNode(Runtime& runtime, ShardNodeOptions options);
  VacantNode(const VacantNode&) = delete;
  VacantNode& operator=(const VacantNode&) = delete;
  ~VacantNode() { runtime_.set_accept_handler(nullptr); }

  void set_cluster_map(const proto::ClusterMap& map);

 private:
  void accept_connection(std::unique_ptr<Connection> connection);
  void handle_message(uint64_t connection_id, const proto::Message& message);

  Runtime& runtime_;
  ShardNodeOptions options_;
  ClusterIdFilter cluster_filter_{options_};
  DestinationFilter destination_filter_{options_};
  std::map<uint64_t, std::shared_ptr<InboundConnection>> connections_;
  uint64_t last_connection_id_ = 0;
};

}  // namespace epochfs::server
