#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "raft/campaign.h"
#include "raft/following.h"
#include "raft/leadership.h"
#include "raft/raft_context.h"
#include "raft/recovery.h"

namespace epochfs::raft {

// The terms, votes and roles of one member. Messages and ticks go in; log writes and the effects
// of the context come out. It owns no clock, thread or connection, and never touches the store.
class RaftCore {
 public:
  explicit RaftCore(RaftContext& context);

  void advance_tick();
  // Returns `message` if it belongs to a snapshot transfer between the current leader and a
  // follower, or to a repair. The owner handles those.
  [[nodiscard]] std::optional<proto::RaftMessage> receive_message(proto::RaftMessage message);
  // Queues the messages that the inputs, appends and syncs since the previous call require.
  void send_messages();
  // If `peer_id` is the leader, this member campaigns early unless it hears from it again.
  void suspect_peer(ServerId peer_id);

  // Null unless this member leads. Valid until the next message or tick.
  [[nodiscard]] Leadership* get_leadership() { return leadership_ ? &*leadership_ : nullptr; }
  [[nodiscard]] const Leadership* get_leadership() const {
    return leadership_ ? &*leadership_ : nullptr;
  }
  [[nodiscard]] std::optional<ServerId> get_leader_id() const;
  // Once this member has had no leader for some seconds: the silent peers that it needs.
  [[nodiscard]] const std::vector<ServerId>& get_awaited_ids() const { return awaited_ids_; }
  // If this member leads an earlier term, it steps down, and the next leader's term exceeds `term`.
  void skip_terms(uint64_t term);

 private:
  // Returns null unless this member leads `peer_id`.
  [[nodiscard]] FollowerProgress* find_follower(ServerId peer_id);
  // Returns whether `message` is of the current term, after adopting a higher one.
  bool synchronize_term(const proto::RaftMessage& message);
  // Returns whether `message` belongs to a snapshot transfer or a repair.
  bool dispatch_message(proto::RaftMessage& message);
  void receive_status_reply(const proto::RaftMessage& message);
  void answer_vote_request(ServerId candidate_id, const proto::RaftVoteRequest& request);
  bool decide_vote(ServerId candidate_id, const proto::RaftVoteRequest& request);
  // Returns null if this member leads the term itself.
  Following* follow_leader(ServerId leader_id);

  void update_awaited_ids();
  void measure_leader_stability();
  void clear_role();
  void restart_election_timer();
  void schedule_first_campaign();
  void start_campaign(proto::RaftVotePhase first_phase);
  void check_campaign();

  RaftContext& context_;
  Recovery recovery_;
  // At most one of these three is set.
  std::optional<Following> following_;
  std::optional<Campaign> campaign_;
  std::optional<Leadership> leadership_;

  uint64_t elapsed_ticks_ = 0;  // Since the last message of a leader, vote or campaign.
  uint64_t timeout_ticks_ = 0;
  std::optional<uint64_t> suspicion_ticks_;  // Remaining until the early campaign.
  // The terms since the last stable leader. They lengthen the timeout, in case that disks are slow.
  uint64_t unstable_term_count_ = 0;
  uint64_t stable_tick_count_ = 0;      // For which the current leader has been heard regularly.
  uint64_t leaderless_tick_count_ = 0;  // Since this member last had a leader.
  std::vector<ServerId> awaited_ids_;
};

}  // namespace epochfs::raft
