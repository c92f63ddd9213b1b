#pragma once

#include "proto/session.pb.h"
#include "server/participant/shard_tables.h"

namespace epochfs::server {

// Answers `query` for a bounded range of ids from `begin_id` on. Recalls nothing.
[[nodiscard]] proto::EdgeLeaseReport make_edge_lease_report(const ShardTables& tables,
                                                            InodeId begin_id,
                                                            const proto::EdgeLeaseQuery& query);

}  // namespace epochfs::server
