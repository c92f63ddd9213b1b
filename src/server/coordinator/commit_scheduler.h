#pragma once

#include <cstdint>
#include <deque>
#include <map>

#include "base/lifetime.h"
#include "server/shard_context.h"

namespace epochfs::server {

// A session commits batches of this total size in one task without waiting for a turn.
inline constexpr uint64_t kMaxImmediateBytes = 32 * kKiB;

// Decides when a shard works on the large batches of its sessions. Each turn is its own task, so
// renewals, lease requests and small batches run in between. Turns pause while the replicas lag,
// because every reply waits for the writes before it. See journal/flow-control.md.
class CommitScheduler {
 public:
  // `on_idle` runs when a turn has left no other one waiting.
  CommitScheduler(ShardContext& context, Task on_idle)
      : context_(context), on_idle_(std::move(on_idle)) {}

  // Runs `task` later. Sessions get equal shares of `size_bytes`, after those with urgent turns. A
  // session has at most one waiting turn.
  void request_turn(SessionId session_id, uint64_t size_bytes, bool is_urgent, Task task);
  // Each does nothing if the session has no waiting turn.
  void make_turn_urgent(SessionId session_id);
  void cancel_turn(SessionId session_id);

  [[nodiscard]] bool is_idle() const { return waiting_turns_.empty(); }

 private:
  struct WaitingTurn {
    bool is_urgent = false;
    uint64_t finish_offset_bytes = 0;  // Its virtual finish time under fair queuing.
    Task task;
  };
  struct UncommittedTurn {
    TimePoint end_time;
    uint64_t written_bytes = 0;
  };

  [[nodiscard]] bool can_start_turn() const;
  void schedule_turn();
  void run_next_turn();

  ShardContext& context_;
  Task on_idle_;
  std::map<SessionId, WaitingTurn> waiting_turns_;
  uint64_t served_offset_bytes_ = 0;
  std::deque<UncommittedTurn> uncommitted_turns_;  // Oldest first.
  uint64_t uncommitted_bytes_ = 0;
  bool is_turn_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace epochfs::server
