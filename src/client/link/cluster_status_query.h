#pragma once

#include <functional>
#include <optional>

#include "base/result.h"
#include "client/link/shard_link.h"

namespace epochfs::client {

// Runs `on_reply` once, as a later task: with the answer of the coordinator behind `link`, or with
// a timeout error, which comes at once if `link` is null.
void query_cluster_status(Runtime& runtime, ShardLink* link,
                          const std::optional<proto::PathQuery>& path_query,
                          std::function<void(Result<proto::ClusterStatusReply>)> on_reply);

}  // namespace epochfs::client
