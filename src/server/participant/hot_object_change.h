#pragma once

#include "proto/model.pb.h"
#include "server/participant/shard_tables.h"

namespace epochfs::server {

// Whether `change` is to the entries of a hot directory, for which a shared lease on the status
// suffices. The expected version and the counts of such a change are meaningless.
[[nodiscard]] bool is_hot_object_change(const ShardTables& tables,
                                        const proto::ObjectChange& change);

// Returns the equivalent ordinary change, relative to the stored state.
[[nodiscard]] proto::ObjectChange rebase_hot_object_change(const ShardTables& tables,
                                                           const proto::ObjectChange& change);

}  // namespace epochfs::server
