#pragma once

#include <map>

#include "simulated_cluster/simulated_cluster.h"

namespace epochfs {

// The objects that the root reaches. Each has all its entries, and its whole content as inline
// data.
using SnapshotContent = std::map<InodeId, proto::Object>;

// Blocks. Fails if a parent pointer or an entry count contradicts the entries.
Result<SnapshotContent> read_snapshot_content(SimulatedCluster& cluster, TestClient& client,
                                              uint64_t number);

}  // namespace epochfs
