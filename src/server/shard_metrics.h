#pragma once

#include "base/metrics.h"
#include "server/shard_node.h"

namespace epochfs::server {

// Adds the metrics of one replica, and those of its shard if it leads. Must be called from a task
// of the node's runtime.
void add_shard_metrics(const ShardNode& node, ShardId shard_id, MetricList& list);

}  // namespace epochfs::server
