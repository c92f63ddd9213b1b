#include "server/packs/pack_transport.h"

#include <utility>

#include "proto/message.pb.h"

namespace epochfs::server {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(30);
constexpr Duration kSuspicionDuration = std::chrono::seconds(5);

}  // namespace

std::shared_ptr<const proto::Message> PackTransport::make_message(proto::PackRequest request) {
  auto message = std::make_shared<proto::Message>();
  message->set_request_id(++last_request_id_);
  *message->mutable_pack_request() = std::move(request);
  return message;
}

void PackTransport::send_request(ServerId server_id, proto::PackRequest request,
                                 PackCallback on_done) {
  send_message(server_id, make_message(std::move(request)), std::move(on_done));
}

void PackTransport::send_message(ServerId server_id,
                                 const std::shared_ptr<const proto::Message>& message,
                                 PackCallback on_done) {
  const auto finish =
      std::bind_front(&PackTransport::finish_call, this, server_id, message->request_id());
  Call& call = peers_[server_id]
                   .calls.try_emplace(message->request_id(), context_.get_runtime())
                   .first->second;
  call.on_done = std::move(on_done);
  call.timer.start_once(kCallTimeout, [finish] {
    finish(make_error(std::errc::timed_out, "the pack request timed out"));
  });
  if (server_id == node_.options.server_id) {
    node_.holder.handle_request({message, &message->pack_request()},
                                lifetime_.guard_callback(finish));
  } else {
    get_connection(server_id).send_shared_message(message);
  }
}

void PackTransport::suspect_server(ServerId server_id) {
  peers_[server_id].suspicion_end_time = context_.get_runtime().get_time() + kSuspicionDuration;
}

bool PackTransport::is_suspect(ServerId server_id) const {
  const auto peer = peers_.find(server_id);
  return peer != peers_.end() &&
         peer->second.suspicion_end_time > context_.get_runtime().get_time();
}

Connection& PackTransport::get_connection(ServerId server_id) {
  Peer& peer = peers_[server_id];
  if (peer.connection != nullptr) {
    return *peer.connection;
  }
  peer.connection = context_.get_runtime().connect(
      {.address = context_.get_cluster_map().server_addresses(static_cast<int>(server_id)),
       .service_id = context_.get_shard_id(),
       .is_bulk = true});
  const auto on_message = [this, server_id](proto::Message message) {
    finish_call(server_id, message.request_id(),
                message.has_pack_reply()
                    ? Result<proto::PackReply>(std::move(*message.mutable_pack_reply()))
                    : make_error(std::errc::io_error, "{}", message.failure().message()));
  };
  const auto on_closed = [this, server_id](const Error& error) {
    close_connection(server_id, error);
  };
  peer.connection->set_handlers({.on_message = on_message, .on_closed = on_closed});
  node_.send_replica_hello(server_id, *peer.connection);
  return *peer.connection;
}

void PackTransport::close_connection(ServerId server_id, const Error& error) {
  suspect_server(server_id);
  const auto calls = std::exchange(peers_[server_id].calls, {});
  const auto connection = std::move(peers_[server_id].connection);
  for (const auto& [request_id, call] : calls) {
    call.on_done(tl::unexpected(error));
  }
}

void PackTransport::finish_call(ServerId server_id, uint64_t request_id,
                                Result<proto::PackReply> reply) {
  if (const auto call = peers_[server_id].calls.extract(request_id)) {
    if (reply) {
      clear_suspicion(server_id);
    } else {
      suspect_server(server_id);
    }
    call.mapped().on_done(std::move(reply));
  }
}

}  // namespace epochfs::server
