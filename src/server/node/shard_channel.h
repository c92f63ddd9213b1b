#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "model/identifiers.h"
#include "proto/cluster.pb.h"
#include "proto/peer.pb.h"
#include "runtime/leader_search.h"
#include "runtime/runtime.h"
#include "runtime/timer.h"

namespace epochfs::server {

// Carries requests to the leader of one other shard, in order. It sends them only after a server
// has answered the PeerHello as leader, and repeats the unanswered ones only on a new connection: a
// leader that loses its term closes the connection.
//
// The search for the leader opens at most one connection to each member. A TLS handshake for each
// hello would take the CPU time that an overloaded cluster needs for its elections.
//
// If the leader stays unreachable while its followers still have it, one of them relays the
// connection until that leader's term ends.
class ShardChannel {
 public:
  struct Handlers {
    std::function<proto::PeerHello()> make_hello;  // Without the connection number.
    // Runs before any other reply of the connection. It must not destroy the channel.
    std::function<void(const proto::PeerHelloReply&)> on_hello_reply;
    std::function<void(const proto::PeerRequest&, proto::Message reply)> on_reply;
  };

  // `cluster_map` must outlive this object.
  ShardChannel(Runtime& runtime, const proto::ClusterMap& cluster_map, ShardId shard_id,
               Handlers handlers);

  // Each `request_id` exceeds 0 and all earlier ones.
  void send_request(uint64_t request_id, proto::PeerRequest request);
  void abandon_request(uint64_t request_id) { requests_.erase(request_id); }

 private:
  struct MemberConnection {
    std::unique_ptr<Connection> connection;
    bool is_hello_pending = false;
  };

  void send_hello();
  [[nodiscard]] LeaderSearch::Handlers make_search_handlers();
  void handle_message(ServerId sender_id, proto::Message message);
  void confirm_leader(ServerId leader_id);
  void close_connection(ServerId server_id);
  // Closes the connection to a confirmed leader. Without `leader_id`, it tries the next member.
  void schedule_hello(std::optional<ServerId> leader_id);

  Runtime& runtime_;
  const proto::ClusterMap& cluster_map_;
  const ShardId shard_id_;
  Handlers handlers_;
  uint64_t hello_count_ = 0;
  uint64_t reply_count_ = 0;
  std::map<ServerId, TimePoint> first_hello_times_;  // Of the members that have not answered since.
  std::optional<ServerId> relayed_leader_id_;
  std::map<uint64_t, std::shared_ptr<const proto::Message>> requests_;  // Unanswered, by id.
  std::unique_ptr<Connection> leader_connection_;
  std::map<ServerId, MemberConnection> search_connections_;  // Empty once a leader is confirmed.
  Timer hello_timer_;
  LeaderSearch search_;
};

}  // namespace epochfs::server
