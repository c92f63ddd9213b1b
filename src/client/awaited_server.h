#pragma once

#include <string>
#include <vector>

#include "model/identifiers.h"

namespace epochfs::client {

// A server without which some shards cannot elect a leader.
struct AwaitedServer {
  ServerId server_id = 0;
  std::string address;
  std::vector<ShardId> shard_ids;
  bool is_answering = false;  // It has replied to a ReplicaSurvey.
};

}  // namespace epochfs::client
