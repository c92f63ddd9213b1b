#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "client/client.h"
#include "client/server_clock.h"
#include "model/identifiers.h"
#include "model/limits.h"
#include "runtime/runtime.h"

namespace epochfs::client {

class ShardLink;

// Totals over all sessions of a client.
struct ClientCounters {
  uint64_t lease_request_count = 0;
  uint64_t recall_count = 0;
  uint64_t home_shard_move_count = 0;
  uint64_t block_request_count = 0;
  PrefetchCounters prefetch;
  uint64_t omitted_bytes = 0;
  uint64_t decoding_error_count = 0;
  uint64_t ended_sent_bytes = 0;  // Of the sessions that have ended.
  uint64_t ended_received_bytes = 0;
};

// What the components of one session share.
struct SessionContext {
  Runtime& runtime;
  const ClientOptions& options;
  ClientCounters& counters;
  ServerClock& clock;
  ShardLink& link;
  SessionId session_id = 0;
  // Runs the operations that were woken or whose condition now holds. Never call it from an
  // attempt.
  Task retry_operations;
  std::string epoch_key{};                                   // See OpenSessionRequest.
  uint64_t standing_credit_bytes = kMinStandingCreditBytes;  // As of the latest renewal.
  std::string delta_secret{};                                // The same.
  bool is_uploading = false;                                 // A batch is not committed yet.
  std::function<std::optional<proto::UnansweredRecall>()> find_oldest_recall{};
  std::function<std::optional<Sequence>()> find_recoverable_sequence{};  // For the renewals.
  std::function<bool()> may_become_idle;                                 // See IdleState.
  Task invalidate_upper_cache;

  // The shares of the memory limit. The remainder covers batches and replies in flight.
  [[nodiscard]] uint64_t get_metadata_limit_bytes() const { return options.memory_limit_bytes / 2; }
  [[nodiscard]] uint64_t get_data_limit_bytes() const { return options.memory_limit_bytes / 8; }
  [[nodiscard]] uint64_t get_backlog_limit_bytes() const { return options.memory_limit_bytes / 5; }
};

}  // namespace epochfs::client
