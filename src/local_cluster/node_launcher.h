#pragma once

#include "base/result.h"
#include "local_cluster/local_cluster.h"

namespace epochfs::local_cluster {

// Starts the nodes that are not running, and returns once each of them works. An error quotes the
// log of the node that failed, and leaves the others running.
[[nodiscard]] Result<void> start_missing_nodes(const LocalCluster& cluster);

}  // namespace epochfs::local_cluster
