#pragma once

#include "base/result.h"
#include "base/units.h"
#include "local_cluster/local_cluster.h"

namespace epochfs::local_cluster {

// Stops the mounts, then the servers and edges, and removes the mounts of dead daemons. A mount is
// killed, with a warning, if it has not flushed within `flush_timeout`, or within a few seconds if
// a shard has no quorum.
[[nodiscard]] Result<void> stop_nodes(const LocalCluster& cluster, Duration flush_timeout);

}  // namespace epochfs::local_cluster
