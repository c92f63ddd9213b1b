#pragma once

#include "proto/model.pb.h"
#include "server/participant/shard_tables.h"

namespace epochfs::server {

// Whether the shard merges `change` into a hot object, so that a shared lease on the status
// suffices. It uses only the entries, the version and the times of such a change.
[[nodiscard]] bool is_hot_object_change(const ShardTables& tables,
                                        const proto::ObjectChange& change);

// Returns the equivalent ordinary change, relative to the stored state.
[[nodiscard]] proto::ObjectChange rebase_hot_object_change(const ShardTables& tables,
                                                           const proto::ObjectChange& change);

// Precedes the application of `change`. The snapshots that must contain it may have saved the
// directory's status already, for a change that they exclude.
void merge_into_later_snapshots(ShardTables& tables, const proto::ObjectChange& change);

}  // namespace epochfs::server
