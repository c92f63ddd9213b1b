#pragma once

#include <stop_token>

#include "model/identifiers.h"
#include "proto/check.pb.h"
#include "storage/key_value_store.h"

namespace epochfs::server {

// Checks the objects, links, blocks and space counters in a snapshot of one shard, and lists the
// links that leave it. Fills in every field of the reply but the digest. After a stop request the
// result is meaningless.
[[nodiscard]] proto::ReplicaCheckReply check_shard_records(const storage::KeyValueReader& snapshot,
                                                           ShardId shard_id,
                                                           const std::stop_token& stop_token);

}  // namespace epochfs::server
