#pragma once

#include <vector>

#include "model/identifiers.h"
#include "proto/cluster.pb.h"

namespace epochfs::server {

// Reorders the targets of shards, as of `map.version()`, until the preferred leaders are spread as
// evenly over `server_ids` as the replicas allow. Returns whether it changed anything.
bool balance_leaders(proto::ClusterMap& map, const std::vector<ServerId>& server_ids);

}  // namespace epochfs::server
