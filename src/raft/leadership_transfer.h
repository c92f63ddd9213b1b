#pragma once

#include <cstdint>
#include <optional>

#include "raft/follower_progress.h"
#include "raft/raft_context.h"

namespace epochfs::raft {

// Decides when a leader hands over to a successor, and asks the successor to campaign.
class LeadershipTransfer {
 public:
  explicit LeadershipTransfer(RaftContext& context) : context_(context) {}

  // `successor_id` is the healthy voter that should lead, if there is one. A transfer starts once
  // it has stayed the same for some seconds, or at once if the leader is stopping. It makes
  // all clients reconnect and resend, so under heavy writes an optional one waits up to 30 s.
  void advance_tick(std::optional<ServerId> successor_id);
  // While this is set, the leader appends nothing, so that the successor's log becomes complete.
  [[nodiscard]] std::optional<ServerId> get_active_successor_id() const {
    return elapsed_ticks_ > 0 ? successor_id_ : std::nullopt;
  }
  // `successor` is the follower that get_active_successor_id names.
  void send_request(const FollowerProgress& successor);

 private:
  static constexpr uint64_t kInitialDelayTicks = 30;

  void measure_write_rate();
  [[nodiscard]] bool is_postponed() const;

  RaftContext& context_;
  std::optional<ServerId> successor_id_;
  uint64_t stable_tick_count_ = 0;
  uint64_t delay_ticks_ = kInitialDelayTicks;  // Doubles with each failed transfer.
  uint64_t elapsed_ticks_ = 0;                 // Of the running transfer.
  bool is_request_due_ = false;
  std::optional<uint64_t> log_bytes_;  // The total at the previous tick.
  uint64_t recent_bytes_ = 0;          // Appended in about the last second.
};

}  // namespace epochfs::raft
