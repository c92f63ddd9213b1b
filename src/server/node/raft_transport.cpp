#include "server/node/raft_transport.h"

#include <utility>

namespace epochfs {

void RaftTransport::send_message(ServerId destination, proto::RaftMessage raft_message) {
  if (std::cmp_greater_equal(destination, options_.cluster_map.server_addresses_size())) {
    return;
  }
  proto::Message message;
  *message.mutable_raft() = std::move(raft_message);
  get_connection(destination).send_message(std::move(message));
}

Connection& RaftTransport::get_connection(ServerId destination) {
  std::unique_ptr<Connection>& connection = connections_[destination];
  if (connection == nullptr) {
    connection = runtime_.connect(
        {.address = options_.cluster_map.server_addresses(static_cast<int>(destination)),
         .service_id = options_.shard_id,
         .is_bulk = true});
    connection->set_handlers(
        {.on_message = [](const proto::Message&) {},
         .on_closed = [this, destination](const Error&) { connections_[destination].reset(); }});
    proto::Message hello;
    hello.mutable_replica_hello()->set_server_id(options_.server_id);
    hello.mutable_replica_hello()->set_server_capacity_bytes(options_.server_capacity_bytes);
    connection->send_message(std::move(hello));
  }
  return *connection;
}

}  // namespace epochfs
