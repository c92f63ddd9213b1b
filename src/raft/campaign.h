#pragma once

#include <cstdint>
#include <map>

#include "raft/raft_context.h"

namespace epochfs::raft {

// One attempt to become leader: pre-vote, vote and confirmation, each by a majority.
//
// The confirmation proves that the voters held their votes at the same moment. Without it, a voter
// could lose its disk and recover from peers that have not voted yet, and then vote a second time.
class Campaign {
 public:
  // `first_phase` is the pre-vote, or the vote for a leadership transfer.
  Campaign(RaftContext& context, proto::RaftVotePhase first_phase);

  // Asks the peers that have not granted the current phase.
  void send_requests();
  // `message` is a vote reply of the current term.
  void receive_reply(const proto::RaftMessage& message);

  [[nodiscard]] bool is_pre_vote() const { return phase_ == proto::RAFT_VOTE_PHASE_PRE_VOTE; }
  [[nodiscard]] bool is_won() const;

 private:
  void start_phase(proto::RaftVotePhase phase);
  void advance_phases();
  [[nodiscard]] bool has_majority() const;

  RaftContext& context_;
  const uint64_t campaign_id_;
  proto::RaftVotePhase phase_ = proto::RAFT_VOTE_PHASE_PRE_VOTE;
  // The process ids of the peers that granted the current phase and the previous one.
  std::map<ServerId, uint64_t> grants_;
  std::map<ServerId, uint64_t> previous_grants_;
};

}  // namespace epochfs::raft
