#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "client/prefetch_counters.h"
#include "model/identifiers.h"
#include "model/space.h"
#include "proto/session.pb.h"

namespace epochfs::client {

// Mutations that were accepted locally and will never be visible.
struct DiscardedEpochs {
  SessionId session_id = 0;
  Sequence first_sequence = 0;
  Sequence last_sequence = 0;
  uint64_t epoch_count = 0;  // 0 if only stores to shared mappings were lost.
  std::string reason;
  // Relative to the root, any bytes. A prefix that is no longer cached appears as "<inode N>".
  std::vector<std::string> paths;
  uint64_t omitted_path_count = 0;
};

// Estimates of what the caches can hold.
struct CacheCapacity {
  uint64_t object_count = 0;
  uint64_t block_count = 0;
  uint64_t data_bytes = 0;
  uint64_t prefetch_bytes = 0;  // The limit on prefetched data in flight.
  uint64_t retained_bytes = 0;  // The part of `data_bytes` that an eviction leaves.
  uint64_t loss_count = 0;      // See DiskCache::get_loss_count.
  uint64_t evicted_bytes = 0;   // Of metadata.
  uint64_t lease_request_count = 0;
};

struct ClientStatus {
  SessionId session_id = 0;              // 0 between sessions.
  uint64_t session_age_ms = 0;           // 0 between sessions.
  std::optional<uint32_t> sole_user_id;  // If the credential acts for exactly one user.
  bool is_lease_valid = false;
  bool is_suspended = false;     // No session is opened until a call needs one.
  std::string connection_error;  // Empty while the coordinator answers.

  // Watermarks of the current session. accepted >= saved >= committed.
  Sequence accepted_sequence = 0;
  Sequence saved_sequence = 0;
  Sequence committed_sequence = 0;
  Sequence last_user_sequence = 0;  // Later mutations only free what the end of the session frees.
  uint64_t backlog_epoch_count = 0;
  uint64_t backlog_bytes = 0;

  uint64_t edge_count = 0;
  uint64_t connected_edge_count = 0;
  bool is_attached_to_edges = false;

  uint64_t shared_lease_count = 0;
  uint64_t exclusive_lease_count = 0;
  uint64_t blocked_operation_count = 0;
  Space unused_grant;
  uint64_t cached_object_count = 0;
  uint64_t memory_bytes = 0;

  // Totals since the client started.
  uint64_t operation_count = 0;
  uint64_t cache_miss_count = 0;  // Operations that requested a lease or file data.
  uint64_t lease_request_count = 0;
  uint64_t recall_count = 0;
  uint64_t home_shard_move_count = 0;
  uint64_t block_request_count = 0;
  uint64_t store_discard_count = 0;  // Discards of stores to shared mappings, without any epoch.
  PrefetchCounters prefetch;
  uint64_t wan_sent_bytes = 0;
  uint64_t wan_received_bytes = 0;
  uint64_t wan_omitted_bytes = 0;  // File data that deltas kept off the link, before compression.
  uint64_t decoding_error_count = 0;  // Encoded batches that had to be sent again.

  // Set once the servers have lost a state that this client had used. Every call then fails.
  std::optional<std::string> history_loss;
  std::optional<std::string> revocation;  // Set once the servers have refused a revoked credential.
  std::optional<DiscardedEpochs> discarded;
  // The outcome of ClientOptions::previous_session_id, once it has ended.
  std::optional<proto::SessionState> previous_session;
};

}  // namespace epochfs::client
