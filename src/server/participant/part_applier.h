#pragma once

#include <cstdint>

#include "server/participant/orphan_collector.h"
#include "server/participant/shard_tables.h"
#include "server/space_ledger.h"

namespace epochfs::server {

// Writes validated changes to the shard and accounts for their space.
class PartApplier {
 public:
  PartApplier(ShardTables& tables, SpaceLedger& ledger, OrphanCollector& orphans)
      : tables_(tables), ledger_(ledger), orphans_(orphans) {}

  // Does nothing if the root exists.
  void create_root_directory(const proto::ClusterMap& cluster_map, int64_t wall_time_ns);
  void apply_part(SessionId session_id, proto::ChangeSet part);

 private:
  ShardTables& tables_;
  SpaceLedger& ledger_;
  OrphanCollector& orphans_;
};

}  // namespace epochfs::server
