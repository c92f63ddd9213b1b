#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>

#include "proto/message.pb.h"
#include "runtime/timer.h"
#include "simulated_cluster/simulated_cluster.h"

namespace epochfs::server {

// A connection to the leader of one shard. Like a client, it repeats its unanswered requests with
// their original ids after a close or a NotLeader, and never on a healthy connection.
class WireLink {
 public:
  WireLink(SimulatedCluster& cluster, SimulatedProcess& process, ShardId shard_id);

  uint64_t send_request(proto::Message request);
  [[nodiscard]] bool has_reply(uint64_t request_id) const { return replies_.contains(request_id); }
  // Runs the world. Fails the test and returns an empty message on a timeout.
  proto::Message wait_for_reply(uint64_t request_id);
  proto::Message call_shard(proto::Message request) {
    return wait_for_reply(send_request(std::move(request)));
  }
  void reopen_connection();

  std::function<void(const proto::ShardNotification&)> on_notification;

 private:
  void handle_message(proto::Message message);
  void try_next_server();

  SimulatedCluster& cluster_;
  SimulatedProcess& process_;
  ShardId shard_id_;
  int member_index_ = 0;
  std::unique_ptr<Connection> connection_;
  std::map<uint64_t, proto::Message> requests_;
  std::map<uint64_t, proto::Message> replies_;
  uint64_t last_request_id_ = 0;
  Timer retry_timer_;
};

}  // namespace epochfs::server
