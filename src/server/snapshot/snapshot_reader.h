#pragma once

#include "proto/shard.pb.h"
#include "proto/snapshot.pb.h"
#include "server/snapshot/snapshot_state.h"

// Answers requests for the content of a snapshot. The caller checks that the sender may act as
// root.
namespace epochfs::server {

// Reads about `record_limit` objects and entries at most.
[[nodiscard]] Result<proto::SnapshotReadReply> read_snapshot_objects(
    const SnapshotState& state, const proto::SnapshotReadRequest& request, uint64_t record_limit);

// Fails like read_file_blocks.
[[nodiscard]] Result<proto::ReadBlocksReply> read_snapshot_blocks(
    const SnapshotState& state, const proto::ReadBlocksRequest& request);

}  // namespace epochfs::server
