#include "server/node/raft_transport.h"

#include <string>
#include <utility>

#include "base/probe.h"

namespace epochfs {
namespace {

constexpr uint64_t kMaxFragmentBytes = kMaxMessageBytes / 2;

// A batch commits in one entry, and can grow beyond a frame: each small write rewrites its block.
void send_fragments(Connection& connection, const std::string& data) {
  PROBE("node.raft_message_fragmented");
  for (size_t offset = 0; offset < data.size(); offset += kMaxFragmentBytes) {
    proto::Message message;
    message.mutable_raft_fragment()->set_data(data.substr(offset, kMaxFragmentBytes));
    message.mutable_raft_fragment()->set_is_last(offset + kMaxFragmentBytes >= data.size());
    connection.send_message(std::move(message));
  }
}

}  // namespace

void RaftTransport::send_message(ServerId destination, proto::RaftMessage raft_message) {
  if (std::cmp_greater_equal(destination, options_.cluster_map.server_addresses_size())) {
    return;
  }
  Connection& connection = get_connection(destination);
  if (raft_message.ByteSizeLong() > kMaxFragmentBytes) {
    send_fragments(connection, raft_message.SerializeAsString());
    return;
  }
  proto::Message message;
  *message.mutable_raft() = std::move(raft_message);
  connection.send_message(std::move(message));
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
