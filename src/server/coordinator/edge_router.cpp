#include "server/coordinator/edge_router.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/probe.h"
#include "model/cluster_map.h"
#include "proto/message.pb.h"

namespace epochfs::server {
namespace {

constexpr Duration kMinSearchInterval = std::chrono::seconds(1);

// Presents a connection to a relay as one to the edge behind it.
class RelayedConnection final : public Connection {
 public:
  explicit RelayedConnection(std::unique_ptr<Connection> connection)
      : connection_(std::move(connection)) {}

  void set_handlers(Handlers handlers) override {
    handlers.on_message = [this,
                           on_message = std::move(handlers.on_message)](proto::Message message) {
      if (message.has_relayed_credential()) {
        credential_ = message.relayed_credential();
      } else {
        on_message(std::move(message));
      }
    };
    connection_->set_handlers(std::move(handlers));
  }

  void send_shared_message(std::shared_ptr<const proto::Message> message) override {
    connection_->send_shared_message(std::move(message));
  }

  [[nodiscard]] const proto::Credential& get_peer_credential() const override {
    return credential_;
  }
  [[nodiscard]] uint64_t get_sent_bytes() const override { return connection_->get_sent_bytes(); }
  [[nodiscard]] uint64_t get_received_bytes() const override {
    return connection_->get_received_bytes();
  }

 private:
  const std::unique_ptr<Connection> connection_;
  proto::Credential credential_;
};

}  // namespace

std::optional<ServerId> EdgeRouter::find_relay(const std::string& address) const {
  const auto route = routes_.find(address);
  return route == routes_.end() ? std::nullopt : route->second.relay_id;
}

std::unique_ptr<Connection> EdgeRouter::connect_through_relay(const std::string& address,
                                                              ServerId relay_id) {
  auto connection = std::make_unique<RelayedConnection>(revocations_.connect(
      context_.get_runtime(),
      {.address = context_.get_cluster_map().server_addresses(static_cast<int>(relay_id)),
       .service_id = context_.get_shard_id(),
       .is_bulk = true}));
  proto::Message request;
  request.mutable_relay_request()->set_edge_address(address);
  connection->send_message(std::move(request));
  return connection;
}

void EdgeRouter::report_failure(const std::string& address, std::optional<ServerId> relay_id) {
  Route& route = routes_[address];
  if (route.relay_id == relay_id) {
    route.relay_id.reset();
  }
  const TimePoint now = context_.get_runtime().get_time();
  if (route.relay_id || (route.search_time && now < *route.search_time + kMinSearchInterval)) {
    return;
  }
  route.search_time = now;
  for (const ServerId server_id :
       list_host_ids(get_placement(context_.get_cluster_map(), context_.get_shard_id()))) {
    if (!route.probes.contains(server_id)) {
      send_probe(address, server_id);
    }
  }
}

void EdgeRouter::send_probe(const std::string& address, ServerId relay_id) {
  Route& route = routes_.at(address);
  Connection& probe = *(route.probes[relay_id] = connect_through_relay(address, relay_id));
  const auto handle_reply = [this, &route, &probe, address, relay_id](const proto::Message& reply) {
    if (!reply.has_edge_recover_reply() ||
        revocations_.is_revoked(probe.get_peer_credential().credential_id())) {
      route.probes.erase(relay_id);
      return;
    }
    PROBE("coordinator.edge_relay_found");
    spdlog::warn("shard_id={}: server_id={} relays to the edge at address={}",
                 context_.get_shard_id(), relay_id, address);
    route.relay_id = relay_id;
    route.probes.clear();
  };
  probe.set_handlers({.on_message = handle_reply, .on_closed = [&route, relay_id](const Error&) {
                        route.probes.erase(relay_id);
                      }});
  proto::Message request;
  request.mutable_edge_recover_request()->set_listed_shard_id(context_.get_shard_id());
  probe.send_message(std::move(request));
}

}  // namespace epochfs::server
