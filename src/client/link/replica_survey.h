#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "client/awaited_server.h"
#include "model/identifiers.h"
#include "runtime/runtime.h"
#include "runtime/timer.h"

namespace epochfs::client {

struct ReplicaReply;

// Sends one request that NotLeader answers to every replica of every shard. It needs no leader.
class ReplicaSurvey {
 public:
  using ReplyHandler = std::function<void(std::vector<ReplicaReply>)>;

  // `on_done` runs once all leaders or all reachable replicas have answered, and at the latest
  // after two seconds. With `waits_for_followers`, only the latter end it. It may destroy the
  // survey.
  ReplicaSurvey(Runtime& runtime, const proto::ClusterMap& cluster_map,
                const proto::Message& request, ReplyHandler on_done,
                bool waits_for_followers = false);
  ~ReplicaSurvey();

 private:
  using ReplicaKey = std::pair<ShardId, ServerId>;

  void finish_request(ReplicaKey key);
  void finish_survey();

  ReplyHandler on_done_;
  const bool waits_for_followers_;
  std::map<ReplicaKey, std::unique_ptr<Connection>> connections_;  // Unanswered.
  std::vector<ReplicaReply> replies_;
  Timer timer_;
};

[[nodiscard]] bool has_leader_replied(const std::vector<ReplicaReply>& replies, ShardId shard_id);

// The servers that the replicas of shards without a leader wait for, in the order of their ids.
[[nodiscard]] std::vector<AwaitedServer> list_awaited_servers(
    const proto::ClusterMap& cluster_map, const std::vector<ReplicaReply>& replies);

// For example: "shards [0, 1] wait for server 3 (host:7400)".
[[nodiscard]] std::string describe_awaited_server(const AwaitedServer& server);
// Adds what an administrator can do about it.
[[nodiscard]] std::string advise_on_awaited_server(const AwaitedServer& server);

}  // namespace epochfs::client
