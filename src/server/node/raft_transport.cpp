#include "server/node/raft_transport.h"

#include <utility>

#include "base/probe.h"
#include "raft/replica.h"
#include "server/node/map_exchange.h"

#include "model/cluster_map.h"
#include "proto/message.pb.h"

namespace epochfs::server {
namespace {

// A reconnection drops the messages in flight. A process with an empty disk waits for the name
// service, whereas any other is probably a replaced machine, which may run for long.
constexpr Duration kEmptyPeerReconnectionInterval = std::chrono::seconds(2);
constexpr Duration kReconnectionInterval = std::chrono::seconds(60);

}  // namespace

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

void RaftTransport::check_sender(const proto::RaftMessage& raft_message) {
  const ServerId peer_id = raft_message.sender_id();
  for (const bool is_bulk : {false, true}) {
    const auto receiver = process_ids_.find({peer_id, is_bulk});
    if (receiver == process_ids_.end() || receiver->second == raft_message.process_id()) {
      continue;
    }
    const Duration interval =
        raft_message.incarnation() == 0 ? kEmptyPeerReconnectionInterval : kReconnectionInterval;
    const auto previous = reconnections_.find(peer_id);
    if (previous == reconnections_.end() ||
        runtime_.get_time() >= previous->second.time + interval) {
      PROBE("node.peer_reconnected");
      reconnections_[peer_id] = {runtime_.get_time(), receiver->second};
      close_connection({peer_id, /*is_bulk=*/false});
      close_connection({peer_id, /*is_bulk=*/true});
    }
    return;
  }
}

void RaftTransport::close_connection(ConnectionKey key) {
  process_ids_.erase(key);
  connections_[key].reset();
}

void RaftTransport::receive_process_id(ConnectionKey key, uint64_t process_id) {
  process_ids_[key] = process_id;
  const auto reconnection = reconnections_.find(key.first);
  if (reconnection != reconnections_.end() &&
      reconnection->second.previous_process_id.value_or(process_id) != process_id) {
    reconnection->second.previous_process_id.reset();
    on_peer_moved_(key.first);
  }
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
      send_hello(key.first, *connection, disk_);
    }
  }
}

void RaftTransport::send_hello(ServerId destination, Connection& connection,
                               const std::optional<DiskState>& disk) const {
  proto::Message message;
  proto::ReplicaHello& hello = *message.mutable_replica_hello();
  hello.set_server_id(options_.server_id);
  hello.set_destination_server_id(destination);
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
    connection->set_handlers({.on_message =
                                  [this, key](const proto::Message& message) {
                                    if (message.has_raft()) {
                                      receive_process_id(key, message.raft().process_id());
                                    } else {
                                      receive_map(key.first, message.cluster_map());
                                    }
                                  },
                              .on_closed = [this, key](const Error&) { close_connection(key); }});
    send_hello(destination, *connection, disk_);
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
