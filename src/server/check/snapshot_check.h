#pragma once

#include <stop_token>

#include "model/identifiers.h"
#include "proto/check.pb.h"
#include "storage/key_value_store.h"

namespace epochfs::server {

// Computes the digest of `snapshot` and describes its damage. With `includes_records` it also
// checks the records, unless damage hides one of them.
[[nodiscard]] proto::ReplicaCheckReply check_snapshot(const storage::KeyValueReader& snapshot,
                                                      ShardId shard_id, bool includes_records,
                                                      const std::stop_token& stop_token);

}  // namespace epochfs::server
