#pragma once

#include <string>
#include <vector>

#include "client/check_report.h"
#include "model/identifiers.h"
#include "proto/storage.pb.h"

namespace epochfs::client {

// Of a replica that could read all its records.
struct ReplicaDigest {
  ServerId server_id = 0;
  std::string digest;
  proto::StoreOrigin origin = proto::STORE_ORIGIN_UNKNOWN;
};

// Adds the differences between the replicas of a shard to `report`. A copy spreads an error, so
// only a majority among the stores with STORE_ORIGIN_LOG shows which are wrong.
void compare_replicas(ShardId shard_id, const std::vector<ReplicaDigest>& replicas,
                      CheckReport& report);

}  // namespace epochfs::client
