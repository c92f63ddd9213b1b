#include "server/node/destination_filter.h"

#include <spdlog/spdlog.h>

#include "model/cluster_map.h"
#include "proto/message.pb.h"

namespace epochfs::server {

bool DestinationFilter::refuse_message(const proto::Message& message, const Requester& requester) {
  const proto::ReplicaHello& hello = message.replica_hello();
  const ServerId destination_id = message.has_destination_server_id()
                                      ? message.destination_server_id()
                                      : hello.destination_server_id();
  if ((!message.has_destination_server_id() && !hello.has_destination_server_id()) ||
      destination_id == options_.server_id) {
    return false;
  }
  if (destination_id < kMaxServerCount && logged_destination_ids_.insert(destination_id).second) {
    spdlog::warn(
        "shard_id={}: on {}, the address of server_id={} leads to server_id={}", options_.shard_id,
        message.has_replica_hello() ? fmt::format("server_id={}", hello.server_id()) : "a client",
        destination_id, options_.server_id);
  }
  requester.close_connection();
  return true;
}

}  // namespace epochfs::server
