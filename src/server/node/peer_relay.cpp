#include "server/node/peer_relay.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/probe.h"
#include "proto/message.pb.h"

namespace epochfs::server {

std::unique_ptr<Connection> open_peer_relay(Runtime& runtime, const ShardNodeOptions& options,
                                            ServerId leader_id, InboundConnection& inbound) {
  PROBE("node.peer_relayed");
  spdlog::warn("shard_id={}: relaying for credential name={:?}, which cannot reach server_id={}",
               options.shard_id, inbound.connection->get_peer_credential().name(), leader_id);
  std::unique_ptr<Connection> connection =
      runtime.connect({.address = options.cluster_map.server_addresses(static_cast<int>(leader_id)),
                       .service_id = options.shard_id,
                       .is_bulk = true});
  connection->set_handlers(
      {.on_message =
           [&inbound, leader_id, close = inbound.close](proto::Message message) {
             if (message.has_not_leader()) {
               close();
               return;
             }
             // Only a PeerHello has no request id.
             if (message.has_peer_reply() && message.request_id() == 0) {
               message.mutable_peer_reply()->mutable_hello()->set_relayed_leader_id(leader_id);
             }
             inbound.connection->send_message(std::move(message));
           },
       .on_closed = [close = inbound.close](const Error&) { close(); }});
  if (const proto::Credential& credential = inbound.connection->get_peer_credential();
      credential.role() == proto::ROLE_CLIENT) {
    proto::Message message;
    *message.mutable_relayed_credential() = credential;
    connection->send_message(std::move(message));
  }
  return connection;
}

std::unique_ptr<Connection> open_edge_relay(Runtime& runtime, const std::string& address,
                                            InboundConnection& inbound) {
  std::unique_ptr<Connection> connection = runtime.connect(make_edge_connect_options(address));
  connection->set_handlers({.on_message =
                                [&inbound, &edge = *connection](proto::Message message) {
                                  proto::Message sender;
                                  *sender.mutable_relayed_credential() = edge.get_peer_credential();
                                  inbound.connection->send_message(std::move(sender));
                                  inbound.connection->send_message(std::move(message));
                                },
                            .on_closed = [close = inbound.close](const Error&) { close(); }});
  return connection;
}

ConnectOptions make_edge_connect_options(const std::string& address) {
  return {
      .address = address, .peer_role = proto::ROLE_EDGE, .is_bulk = true, .is_compressed = true};
}

}  // namespace epochfs::server
