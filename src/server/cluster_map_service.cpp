#include "server/cluster_map_service.h"

#include <functional>
#include <utility>

namespace epochfs {

ClusterMapService::ClusterMapService(Runtime& runtime, proto::ClusterMap cluster_map)
    : runtime_(runtime), cluster_map_(std::move(cluster_map)) {
  runtime_.set_accept_handler(std::bind_front(&ClusterMapService::accept_connection, this));
}

void ClusterMapService::accept_connection(std::unique_ptr<Connection> connection) {
  const uint64_t connection_id = ++last_connection_id_;
  connection->set_handlers(
      {.on_message = std::bind_front(&ClusterMapService::answer_request, this, connection_id),
       .on_closed = [this, connection_id](const Error&) { connections_.erase(connection_id); }});
  connections_.emplace(connection_id, std::move(connection));
}

void ClusterMapService::answer_request(uint64_t connection_id, const proto::Message& request) {
  proto::Message reply;
  reply.set_request_id(request.request_id());
  if (request.has_cluster_map_request()) {
    *reply.mutable_cluster_map() = cluster_map_;
  } else {
    reply.mutable_not_leader();
  }
  connections_.at(connection_id)->send_message(std::move(reply));
}

}  // namespace epochfs
