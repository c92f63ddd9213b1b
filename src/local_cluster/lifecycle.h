#pragma once

#include <cstddef>

#include "base/result.h"
#include "base/units.h"
#include "local_cluster/local_cluster.h"

namespace epochfs::local_cluster {

// Both functions wait for any other call on the same directory to finish.

// Creates the cluster from `options` unless it exists, starts the nodes that are not running, and
// returns once they work. If a new cluster fails to start, only its logs remain.
[[nodiscard]] Result<LocalCluster> start_local_cluster(const ClusterLayout& layout,
                                                       const LocalClusterOptions& options);

// Heals the network, gives the mounts up to `flush_timeout` to flush, and stops every node.
[[nodiscard]] Result<void> stop_local_cluster(const ClusterLayout& layout, Duration flush_timeout);

}  // namespace epochfs::local_cluster
