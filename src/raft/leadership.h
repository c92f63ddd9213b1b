#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "raft/follower_progress.h"
#include "raft/raft_context.h"

namespace epochfs {

// The leader of one term: commits entries, confirms read barriers, and transfers the leadership to
// the preferred leader.
class Leadership {
 public:
  // Appends the term's first entry, which commits those of earlier terms.
  explicit Leadership(RaftContext& context);

  void advance_tick();
  // Advances the commit index and queues the messages that are due.
  void send_requests();

  // Returns the index of the batch's last fragment.
  uint64_t append_batch(std::string serialized_batch);
  // Returns a round that has not been sent yet. Its confirmation proves that no later leader had
  // been elected at the time of this call.
  uint64_t request_round();
  [[nodiscard]] uint64_t get_confirmed_round() const;

  // While this holds, the owner appends nothing, so that the successor's log becomes complete.
  [[nodiscard]] bool is_transferring() const { return transfer_tick_count_ > 0; }
  [[nodiscard]] bool has_responsive_majority() const;
  [[nodiscard]] std::vector<ServerId> get_healthy_member_ids() const;
  // The highest index that every responsive follower has synced.
  [[nodiscard]] uint64_t get_replicated_index() const;
  // `peer_id` is one of RaftContext::get_peer_ids.
  [[nodiscard]] FollowerProgress& get_follower(ServerId peer_id) { return followers_.at(peer_id); }

 private:
  // The highest value that a majority has reached.
  [[nodiscard]] uint64_t get_majority_value(uint64_t own_value,
                                            uint64_t (FollowerProgress::*get_value)() const) const;
  [[nodiscard]] bool is_healthy(const FollowerProgress& follower) const;
  void advance_transfer();
  void send_transfer_request();

  RaftContext& context_;
  std::map<ServerId, FollowerProgress> followers_;
  uint64_t round_ = 0;
  bool is_round_requested_ = false;
  std::deque<uint64_t> recent_applied_indexes_;  // One for each of the last ticks.

  uint64_t successor_healthy_tick_count_ = 0;
  uint64_t transfer_delay_ticks_;
  uint64_t transfer_tick_count_ = 0;
  bool is_transfer_request_due_ = false;
};

}  // namespace epochfs
