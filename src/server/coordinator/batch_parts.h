#pragma once

#include <map>
#include <string_view>

#include "base/result.h"
#include "model/identifiers.h"
#include "proto/model.pb.h"

namespace epochfs::server {

// The non-empty parts of a batch. Each carries the sequence numbers of the batch.
using BatchParts = std::map<ShardId, proto::ChangeSet>;

// `data` must have passed summarize_change_set, which bounds the memory of the result.
[[nodiscard]] Result<proto::ChangeSet> parse_batch(std::string_view data);

// Fails unless objects and charges are strictly ascending and name existing shards. Each shard
// checks the content of its part.
[[nodiscard]] Result<BatchParts> split_batch(proto::ChangeSet batch, ShardId shard_count);

}  // namespace epochfs::server
