#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "proto/cluster.pb.h"
#include "runtime/runtime.h"

namespace epochfs {

// Answers ClusterMapRequest on the connections of its runtime. A new client sends that request to
// service 0 of any server, so a server without a replica of shard 0 runs this in its stead.
class ClusterMapService {
 public:
  ClusterMapService(Runtime& runtime, proto::ClusterMap cluster_map);
  ClusterMapService(const ClusterMapService&) = delete;
  ClusterMapService& operator=(const ClusterMapService&) = delete;
  ~ClusterMapService() { runtime_.set_accept_handler(nullptr); }

 private:
  void accept_connection(std::unique_ptr<Connection> connection);
  void answer_request(uint64_t connection_id, const proto::Message& request);

  Runtime& runtime_;
  const proto::ClusterMap cluster_map_;
  std::map<uint64_t, std::unique_ptr<Connection>> connections_;
  uint64_t last_connection_id_ = 0;
};

}  // namespace epochfs
