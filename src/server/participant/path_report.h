#pragma once

#include "proto/session.pb.h"
#include "server/participant/shard_tables.h"

namespace epochfs::server {

// Answers `query`, whose object is on this shard, from the committed state. Recalls nothing.
[[nodiscard]] proto::PathReport make_path_report(const ShardTables& tables,
                                                 const proto::PathQuery& query);

}  // namespace epochfs::server
