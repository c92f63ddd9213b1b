#pragma once

#include <chrono>
#include <cstdint>
#include <functional>

#include "base/units.h"
#include "model/identifiers.h"
#include "proto/cluster.pb.h"

namespace epochfs::raft {

// The mean interval between heartbeats. Timeouts count ticks instead of reading the clock, so a
// process that was paused or starved does not mistake its own delay for a failure of its peers.
inline constexpr Duration kRaftTickInterval = std::chrono::milliseconds(100);

// What the server knows about a group from other sources than its replica.
enum class GroupHistory : uint8_t { kNew, kUnknown, kHasExisted };

struct ReplicaOptions {
  ShardId shard_id = 0;
  ServerId server_id = 0;
  proto::ShardPlacement placement;            // Until the first Replica::set_placement.
  GroupHistory history = GroupHistory::kNew;  // Likewise.
  // The storage keeps a log or a store that it could not open, and has replaced it.
  bool has_retired_files = false;
  // Runs before the member's first vote or acknowledgement.
  std::function<void()> on_participation = [] {};
  // Runs once the store is usable and has applied an entry, before the log discards any.
  std::function<void()> on_store_filled = [] {};

  // Size of a log entry, and approximate size of a message. Larger batches are split.
  uint64_t fragment_bytes = 1 * kMiB;
  // Entries sent to one follower and not yet synced by it.
  uint64_t window_bytes = 16 * kMiB;
  uint64_t entry_cache_bytes = 32 * kMiB;
  // The store is flushed after this much log. The log keeps between one and two such intervals.
  uint64_t flush_interval_bytes = 64 * kMiB;
  // A leader keeps up to this much log for a follower that is catching up.
  uint64_t max_log_bytes = 512 * kMiB;
  // Limit on a snapshot transfer to a learner, while the log is below half of `max_log_bytes`.
  uint64_t learner_bytes_per_second = 64 * kMiB;
  uint64_t scrub_bytes_per_second = 8 * kMiB;
  // From the end of a scrub's pass to the start of the next one.
  Duration scrub_interval = std::chrono::hours(7 * 24);
};

}  // namespace epochfs::raft
