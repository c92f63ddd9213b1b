#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "proto/raft.pb.h"
#include "runtime/runtime.h"
#include "server/shard_node.h"
#include "server/space/disk_state.h"

namespace epochfs::server {

// Sends Raft messages to the other replicas of a shard, over two connections each: entries and
// snapshots on one, so that they delay no vote, keepalive or reply on the other. The next message
// reopens a connection that has failed.
class RaftTransport {
 public:
  // `options` must outlive this object. `on_peer_moved` reports that a server's address leads to
  // another process than an open connection did.
  RaftTransport(Runtime& runtime, const ShardNodeOptions& options,
                std::function<void(ServerId)> on_peer_moved)
      : runtime_(runtime), options_(options), on_peer_moved_(std::move(on_peer_moved)) {}

  void send_message(ServerId destination, proto::RaftMessage raft_message);
  // Takes each received message. If the connections to its sender lead to another process, it
  // closes them, because the server's host name may have moved to a new machine.
  void check_sender(const proto::RaftMessage& raft_message);
  // See raft::Replica::Callbacks.
  void set_stall_messages(const std::map<ServerId, proto::RaftMessage>& raft_messages);
  // Each tells the other replicas, now and on each new connection.
  void announce_disk_state(const DiskState& disk);
  void announce_cluster_map();
  // Identifies this replica, so that the peer can refuse one of another history. It omits the
  // disk's state, which would become outdated.
  void send_identity(ServerId destination, Connection& connection) const {
    send_hello(destination, connection, std::nullopt);
  }

 private:
  using ConnectionKey = std::pair<ServerId, bool>;  // The destination, and whether it is bulk.

  struct Reconnection {
    TimePoint time;
    std::optional<uint64_t> previous_process_id;  // Until another process answers.
  };

  void send_hello(ServerId destination, Connection& connection,
                  const std::optional<DiskState>& disk) const;
  void close_connection(ConnectionKey key);
  void receive_process_id(ConnectionKey key, uint64_t process_id);
  Connection& get_connection(ConnectionKey key);
  void receive_map(ServerId peer_id, const proto::ClusterMap& map);

  Runtime& runtime_;
  const ShardNodeOptions& options_;
  std::function<void(ServerId)> on_peer_moved_;
  std::optional<DiskState> disk_;
  // A peer's map that has removed this server, while the server has only the cluster file.
  std::optional<proto::ClusterMap> removal_map_;
  uint64_t disputed_map_version_ = 0;  // As announced.
  std::map<ConnectionKey, std::unique_ptr<Connection>> connections_;
  std::map<ConnectionKey, uint64_t> process_ids_;  // Of the receivers that have answered the hello.
  std::map<ServerId, Reconnection> reconnections_;  // The latest by check_sender.
};

}  // namespace epochfs::server
