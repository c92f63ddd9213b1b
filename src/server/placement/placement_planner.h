#pragma once

#include <functional>
#include <optional>

#include "model/identifiers.h"
#include "proto/placement.pb.h"

namespace epochfs::server {

struct PlacementLimits {
  bool may_open_shards = true;
  // Whether the server has the capacity for a new replica of the shard.
  std::function<bool(ServerId, ShardId)> has_capacity;
};

// Returns the next version of the map in `status`, if there is a step to take. In this order, it
//  1. records finished moves, drains and new shards, and lets a new shard form without a lost
//  server;
//  2. moves replicas off draining and lost servers;
//  3. evens out the replica counts;
//  4. adds shards for added servers;
//  5. evens out the preferred leaders.
// A shard moves one replica at a time, and a server receives one at a time. Steps 4 and 5 wait
// until nothing moves, and steps 3 to 5 leave the bootstrap map alone.
[[nodiscard]] std::optional<proto::ClusterMap> plan_next_map(const proto::MembershipStatus& status,
                                                             const PlacementLimits& limits);

}  // namespace epochfs::server
