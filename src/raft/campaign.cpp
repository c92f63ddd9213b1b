#include "raft/campaign.h"

#include <utility>

namespace epochfs::raft {

Campaign::Campaign(RaftContext& context, proto::RaftVotePhase first_phase)
    : context_(context), campaign_id_(context.generate_random_number()) {
  start_phase(first_phase);
  advance_phases();
}

void Campaign::send_requests() {
  for (const ServerId peer_id : context_.get_membership().voter_ids()) {
    if (peer_id == context_.get_server_id() || grants_.contains(peer_id)) {
      continue;
    }
    // The candidate's own vote is durable before any other can arrive.
    proto::RaftMessage& message = phase_ == proto::RAFT_VOTE_PHASE_VOTE
                                      ? context_.add_message_after_sync(peer_id)
                                      : context_.add_message(peer_id);
    proto::RaftVoteRequest& request = *message.mutable_vote_request();
    request.set_campaign_id(campaign_id_);
    request.set_phase(phase_);
    *request.mutable_last_position() = encode_log_position(context_.get_log().get_last_position());
  }
}

void Campaign::receive_reply(const proto::RaftMessage& message) {
  const proto::RaftVoteReply& reply = message.vote_reply();
  if (reply.campaign_id() != campaign_id_ || reply.phase() != phase_ || !reply.is_granted()) {
    return;
  }
  if (phase_ == proto::RAFT_VOTE_PHASE_CONFIRMATION) {
    const auto vote = previous_grants_.find(message.sender_id());
    if (vote == previous_grants_.end() || vote->second != message.process_id()) {
      return;
    }
  }
  grants_[message.sender_id()] = message.process_id();
  advance_phases();
}

bool Campaign::is_won() const {
  return phase_ == proto::RAFT_VOTE_PHASE_CONFIRMATION && has_majority();
}

void Campaign::start_phase(proto::RaftVotePhase phase) {
  phase_ = phase;
  previous_grants_ = std::exchange(grants_, {});
  if (phase == proto::RAFT_VOTE_PHASE_VOTE) {
    context_.get_log().set_term_and_vote(context_.get_term() + 1, context_.get_server_id());
  }
  send_requests();
}

void Campaign::advance_phases() {
  while (has_majority() && !is_won()) {
    start_phase(is_pre_vote() ? proto::RAFT_VOTE_PHASE_VOTE : proto::RAFT_VOTE_PHASE_CONFIRMATION);
  }
}

bool Campaign::has_majority() const {
  return context_.has_quorum(context_.get_membership(), [this](ServerId voter_id) {
    return voter_id == context_.get_server_id() || grants_.contains(voter_id);
  });
}

}  // namespace epochfs::raft
