#include "server/node/vacant_node.h"

#include <functional>
#include <utility>

#include "proto/message.pb.h"
#include "server/node/map_exchange.h"

namespace epochfs::server {

VacantNode::VacantNode(Runtime& runtime, ShardNodeOptions options)
    : runtime_(runtime), options_(std::move(options)) {
  runtime_.set_accept_handler(std::bind_front(&VacantNode::accept_connection, this));
}

// A replica that still sends here reconnects, and so gets the map.
void VacantNode::set_cluster_map(const proto::ClusterMap& map) {
  options_.cluster_map = map;
  std::erase_if(connections_, [](const auto& element) {
    return element.second->connection->get_peer_credential().role() == proto::ROLE_SERVER;
  });
}

void VacantNode::accept_connection(std::unique_ptr<Connection> connection) {
  const uint64_t connection_id = ++last_connection_id_;
  connection->set_handlers(
      {.on_message = std::bind_front(&VacantNode::handle_message, this, connection_id),
       .on_closed = [this, connection_id](const Error&) { connections_.erase(connection_id); }});
  connections_[connection_id] = std::make_shared<InboundConnection>(
      InboundConnection{.connection = std::move(connection),
                        .close = [this, connection_id] { connections_.erase(connection_id); }});
}

void VacantNode::handle_message(uint64_t connection_id, const proto::Message& message) {
  const std::shared_ptr<InboundConnection>& inbound = connections_.at(connection_id);
  const Requester requester(inbound, message.request_id());
  const proto::Credential& credential = inbound->connection->get_peer_credential();
  if (destination_filter_.refuse_message(message, requester) ||
      cluster_filter_.refuse_message(message, *inbound->connection, requester) ||
      exchange_cluster_map(options_, message, credential, requester) || message.has_raft() ||
      message.has_replica_hello()) {
    return;
  }
  if (message.has_replica_check_request()) {
    requester.send_failure({std::errc::timed_out, "the server has no replica of the shard now"});
  } else {
    send_not_leader(options_, {}, requester);
  }
}

}  // namespace epochfs::server
