#include "server/node/cluster_copy_filter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "model/cluster_map.h"
#include "proto/message.pb.h"
#include "server/node/map_exchange.h"

namespace epochfs::server {
namespace {

constexpr Duration kRequestInterval = std::chrono::seconds(1);

// Returns an empty map unless `message` starts an exchange between two servers.
const proto::ClusterMap& get_sender_map(const proto::Message& message) {
  if (message.has_replica_hello()) {
    return message.replica_hello().cluster_map();
  }
  return message.has_server_probe() ? message.server_probe().cluster_map()
                                    : message.peer_request().hello().cluster_map();
}

// A cluster file may list any address for a removed server.
bool have_disjoint_bootstrap_addresses(const proto::ClusterMap& map,
                                       const proto::ClusterMap& other) {
  const int server_count = std::min({static_cast<int>(map.bootstrap_server_count()),
                                     map.server_addresses_size(), other.server_addresses_size()});
  bool has_difference = false;
  for (int server_id = 0; server_id < server_count; ++server_id) {
    if (contains_server(map.removed_server_ids(), server_id) ||
        contains_server(other.removed_server_ids(), server_id)) {
      continue;
    }
    if (map.server_addresses(server_id) == other.server_addresses(server_id)) {
      return false;
    }
    has_difference = true;
  }
  return has_difference;
}

}  // namespace

bool ClusterCopyFilter::refuse_message(const proto::Message& message,
                                       const proto::Credential& credential,
                                       const std::shared_ptr<InboundConnection>& inbound) {
  if (credential.role() != proto::ROLE_SERVER ||
      options_.server_id < options_.cluster_map.bootstrap_server_count() ||
      is_map_accepted(get_sender_map(message))) {
    return false;
  }
  spdlog::error(
      "shard_id={}: ignoring the server with credential name={:?}: its cluster file has other "
      "addresses for all bootstrap servers, and no added server has confirmed them. Stop it if it "
      "runs a copy of a backup. Otherwise start all servers with the same cluster file",
      options_.shard_id, credential.name());
  refused_maps_[inbound] = get_sender_map(message);
  if (!request_timer_.is_pending()) {
    request_member_maps();
  }
  return true;
}

bool ClusterCopyFilter::is_map_accepted(const proto::ClusterMap& sender_map) const {
  return !have_disjoint_bootstrap_addresses(options_.cluster_map, sender_map) ||
         std::ranges::any_of(member_maps_, [&](const auto& element) {
           return !have_disjoint_bootstrap_addresses(element.second, sender_map);
         });
}

// Repeats while a refused connection is open.
void ClusterCopyFilter::request_member_maps() {
  std::erase_if(refused_maps_, [](const auto& element) { return element.first.expired(); });
  if (refused_maps_.empty()) {
    connections_.clear();
    return;
  }
  request_timer_.start_once(kRequestInterval, [this] { request_member_maps(); });
  const proto::ClusterMap& map = options_.cluster_map;
  for (ServerId server_id = map.bootstrap_server_count();
       std::cmp_less(server_id, map.server_addresses_size()); ++server_id) {
    if (server_id == options_.server_id || contains_server(map.removed_server_ids(), server_id)) {
      continue;
    }
    std::unique_ptr<Connection>& connection = connections_[server_id];
    if (connection == nullptr) {
      connection = runtime_.connect({.address = map.server_addresses(static_cast<int>(server_id)),
                                     .service_id = options_.shard_id});
      connection->set_handlers(
          {.on_message = std::bind_front(&ClusterCopyFilter::handle_reply, this, server_id),
           .on_closed = [this, server_id](const Error&) { connections_[server_id].reset(); }});
    }
    proto::Message request;
    request.set_request_id(1);
    request.mutable_cluster_map_request();
    connection->send_message(std::move(request));
  }
}

void ClusterCopyFilter::handle_reply(ServerId server_id, const proto::Message& reply) {
  // A server that has not joined replies with the map of its cluster file, which has version 0.
  if (reply.cluster_map().version() == 0 ||
      find_map_conflict(options_, reply.cluster_map()) != nullptr) {
    return;
  }
  member_maps_[server_id] = reply.cluster_map();
  for (const auto& [connection, sender_map] : refused_maps_) {
    if (const auto inbound = connection.lock(); inbound != nullptr && is_map_accepted(sender_map)) {
      spdlog::info("shard_id={}: server_id={} confirms the cluster file of an ignored server",
                   options_.shard_id, server_id);
      inbound->close();
    }
  }
}

}  // namespace epochfs::server
