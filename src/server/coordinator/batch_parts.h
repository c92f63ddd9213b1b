#pragma once

#include <map>
#include <string>

#include "base/result.h"
#include "model/identifiers.h"
#include "proto/model.pb.h"

namespace epochfs {

// The non-empty parts of a batch. Each carries the sequence numbers of the batch.
using BatchParts = std::map<ShardId, proto::ChangeSet>;

// Fails if `data` is too large, is not a ChangeSet, or has no valid range of sequence numbers.
[[nodiscard]] Result<proto::ChangeSet> parse_batch(const std::string& data);

// Fails unless objects and charges are strictly ascending and name existing shards. Each shard
// checks the content of its part.
[[nodiscard]] Result<BatchParts> split_batch(proto::ChangeSet batch, ShardId shard_count);

}  // namespace epochfs
