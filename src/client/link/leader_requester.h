#pragma once

#include <functional>
#include <map>

#include "client/link/shard_link.h"
#include "runtime/timer.h"

namespace epochfs::client {

// Sends idempotent requests that belong to no session to the leaders of shards. It closes its
// connections once they are idle.
class LeaderRequester {
 public:
  explicit LeaderRequester(Runtime& runtime) : runtime_(runtime), idle_timer_(runtime) {}

  // `on_reply` runs in a later task, and gets a Failure as an error.
  void send_request(const proto::ClusterMap& cluster_map, ShardId shard_id, proto::Message request,
                    std::function<void(Result<proto::Message>)> on_reply);

 private:
  Runtime& runtime_;
  std::map<ShardId, ShardLink> links_;
  uint64_t request_count_ = 0;  // Unanswered.
  Timer idle_timer_;
};

}  // namespace epochfs::client
