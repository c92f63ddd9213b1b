#include "server/node/raft_transport.h"

#include <utility>

#include "raft/replica.h"
#include "server/node/map_exchange.h"

#include "model/cluster_map.h"
#include "proto/message.pb.h"

namespace epochfs::server {

void RaftTransport::send_message(ServerId destination, proto::RaftMessage raft_message) {
  // The server adopts that map only from a majority of its root shard. No leader probes a removed
  // server, and the cluster file may list too few of them.
  if (removal_map_ && options_.cluster_map.version() == 0) {
    for (const ServerId server_id : get_placement(*removal_map_, kRootShardId).server_ids()) {
      get_connection({server_id, /*is_bulk=*/false});
    }
  }
  if (std::cmp_greater_equal(destination, options_.cluster_map.server_addresses_size())) {
    return;
  }
  Connection& connection = get_connection({destination, raft::is_bulk_message(raft_message)});
  proto::Message message;
  *message.mutable_raft() = std::move(raft_message);
  connection.send_message(std::move(message));
}

void RaftTransport::set_stall_messages(
    const std::map<ServerId, proto::RaftMessage>& raft_messages) {
  for (const auto& [key, connection] : connections_) {
    if (const auto [destination, is_bulk] = key;
        connection != nullptr && is_bulk && !raft_messages.contains(destination)) {
      connection->set_stall_message(nullptr);
    }
  }
  for (const auto& [destination, raft_message] : raft_messages) {
    if (std::cmp_less(destination, options_.cluster_map.server_addresses_size())) {
      const auto message = std::make_shared<proto::Message>();
      *message->mutable_raft() = raft_message;
      get_connection({destination, /*is_bulk=*/true}).set_stall_message(message);
    }
  }
}

void RaftTransport::announce_disk_state(const DiskState& disk) {
  disk_ = disk;
  announce_cluster_map();
}

void RaftTransport::announce_cluster_map() {
  disputed_map_version_ = *options_.disputed_map_version;
  for (const auto& [key, connection] : connections_) {
    if (connection != nullptr) {
      send_hello(*connection, disk_);
    }
  }
}

void RaftTransport::send_hello(Connection& connection, const std::optional<DiskState>& disk) const {
  proto::Message message;
  proto::ReplicaHello& hello = *message.mutable_replica_hello();
  hello.set_server_id(options_.server_id);
  hello.set_server_capacity_bytes(options_.server_capacity_bytes);
  hello.set_max_format_version(kLatestFormatVersion);
  *hello.mutable_cluster_map() = options_.cluster_map;
  hello.set_disputed_map_version(disputed_map_version_);
  if (disk) {
    hello.set_disk_headroom_bytes(disk->headroom_bytes);
    hello.set_is_freeing_disk_space(disk->is_freeing_space);
  }
  connection.send_message(std::move(message));
}

Connection& RaftTransport::get_connection(ConnectionKey key) {
  if (disputed_map_version_ != *options_.disputed_map_version) {
    announce_cluster_map();
  }
  const auto [destination, is_bulk] = key;
  std::unique_ptr<Connection>& connection = connections_[key];
  if (connection == nullptr) {
    const proto::ClusterMap& map =
        std::cmp_less(destination, options_.cluster_map.server_addresses_size())
            ? options_.cluster_map
            : removal_map_.value();
    connection = runtime_.connect({.address = map.server_addresses(static_cast<int>(destination)),
                                   .service_id = options_.shard_id,
                                   .is_bulk = is_bulk});
    connection->set_handlers(
        {.on_message =
             [this, key](const proto::Message& message) {
               receive_map(key.first, message.cluster_map());
             },
         .on_closed = [this, key](const Error&) { connections_[key].reset(); }});
    send_hello(*connection, disk_);
  }
  return *connection;
}

void RaftTransport::receive_map(ServerId peer_id, const proto::ClusterMap& map) {
  if (contains_server(map.removed_server_ids(), options_.server_id) &&
      find_map_conflict(options_, map) == nullptr) {
    removal_map_ = map;
  }
  offer_cluster_map(options_, map, peer_id);
}

}  // namespace epochfs::server
