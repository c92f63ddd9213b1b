#pragma once

#include <functional>

#include "simulation/invariants/raft_checker.h"
#include "simulation/recording_client.h"

namespace epochfs {

// The checks of a cluster without faults and without other clients. They block.

// Repeats `check` until it succeeds. Returns its last error on a timeout.
Result<void> poll_until_success(SimulatedCluster& cluster, Duration timeout,
                                const std::function<Result<void>()>& check);

Result<void> check_no_defects(const client::CheckReport& report);

// Runs fsck.
Result<void> check_file_system(TestClient& client);

// Reads every object into the history, where the model compares it, runs fsck, and deletes
// everything. The walk ends only on a tree, and checks the link count of each object against the
// entries that it found.
Result<void> read_and_delete_tree(RecordingClient& client);

// An empty file system accepts 80% of `capacity_bytes`, so no grant or allowance has leaked.
Result<void> check_usable_capacity(TestClient& client, uint64_t capacity_bytes);

// Returns the final state of the session.
Result<proto::SessionState> wait_until_session_ends(SimulatedCluster& cluster, SessionId session_id,
                                                    Duration timeout);

// Waits until the shards account for the root directory and for nothing else.
Result<void> wait_until_space_is_free(SimulatedCluster& cluster, Space root_cost, Duration timeout);

// Waits until the running replicas of each shard hold the same records.
Result<void> wait_until_replicas_agree(SimulatedCluster& cluster, const RaftChecker& raft_checker,
                                       Duration timeout);

}  // namespace epochfs
