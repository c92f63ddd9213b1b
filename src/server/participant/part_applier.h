#pragma once

#include <cstdint>

#include "server/participant/orphan_collector.h"
#include "server/participant/part_cursor.h"
#include "server/participant/shard_tables.h"
#include "server/slice_limits.h"
#include "server/space_ledger.h"

namespace epochfs::server {

// Writes validated changes to the shard and accounts for their space.
class PartApplier {
 public:
  PartApplier(ShardContext& context, ShardTables& tables, SpaceLedger& ledger,
              OrphanCollector& orphans)
      : context_(context), tables_(tables), ledger_(ledger), orphans_(orphans) {}

  // Does nothing if the root exists.
  void create_root_directory(const proto::ClusterMap& cluster_map, int64_t wall_time_ns);
  // Applies `part` from `cursor` on, advances `cursor`, and returns whether the part is finished.
  // Moves the applied content out of `part`. Without has_sliced_format it ignores `limits`.
  [[nodiscard]] bool apply_slice(SessionId session_id, proto::ChangeSet& part, PartCursor& cursor,
                                 const SliceLimits& limits);

 private:
  ShardContext& context_;
  ShardTables& tables_;
  SpaceLedger& ledger_;
  OrphanCollector& orphans_;
};

}  // namespace epochfs::server
