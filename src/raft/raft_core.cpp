#include "raft/raft_core.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace epochfs::raft {
namespace {

constexpr uint64_t kMinElectionTimeoutTicks = 10;
constexpr uint64_t kElectionJitterTicks = 5;
// An election takes two syncs in series, and a disk counts as stalled only once one takes 10 s.
constexpr uint64_t kMaxElectionTimeoutFactor = 20;
// A follower refuses pre-votes for this long after a message of its leader.
constexpr uint64_t kLeaderStickinessTicks = 8;
// After a start without a leader, the preferred leader campaigns this much earlier than the others.
constexpr uint64_t kFirstCampaignDelayTicks = 5;
// Followers that suspect their leader campaign in the order of the members, this far apart.
constexpr uint64_t kSuspicionStepTicks = 2;
constexpr uint64_t kStableLeaderTicks = 30;
constexpr uint64_t kImpairedCampaignDelayTicks = 30;
// A member without a leader reports the peers that it waits for after this long, and logs them
// again at this interval.
constexpr uint64_t kAwaitedReportTicks = 30;
constexpr uint64_t kAwaitedLogIntervalTicks = 600;

}  // namespace

RaftCore::RaftCore(RaftContext& context) : context_(context), recovery_(context) {
  schedule_first_campaign();
}

void RaftCore::advance_tick() {
  if (context_.is_halted()) {
    clear_role();
    return;
  }
  context_.get_silence().advance_tick();
  update_awaited_ids();
  measure_leader_stability();
  if (leadership_) {
    leadership_->advance_tick();
    if (!leadership_->has_responsive_quorum() || !context_.is_voter(context_.get_server_id())) {
      PROBE("raft.quorum_lost");
      clear_role();
    }
    return;
  }
  const bool was_participating = recovery_.may_participate();
  recovery_.advance_tick();
  if (!was_participating) {
    schedule_first_campaign();
  } else if (++elapsed_ticks_ >= timeout_ticks_ || (suspicion_ticks_ && --*suspicion_ticks_ == 0)) {
    start_campaign(proto::RAFT_VOTE_PHASE_PRE_VOTE);
  } else if (campaign_) {
    campaign_->send_requests();
  }
}

std::optional<proto::RaftMessage> RaftCore::receive_message(proto::RaftMessage message) {
  const ServerId sender_id = message.sender_id();
  if (context_.is_halted() || sender_id == context_.get_server_id()) {
    return std::nullopt;
  }
  context_.get_silence().record_message(sender_id);
  // A recovery may involve members that one of the two ends does not know yet.
  if (context_.may_be_member(sender_id)) {
    recovery_.record_incarnation(sender_id, message.incarnation());
    if (recovery_.restart_if_superseded(sender_id, message.receiver_incarnation())) {
      clear_role();
    }
  } else if (!message.has_status_request() && !message.has_status_reply()) {
    return std::nullopt;
  }
  if (FollowerProgress* follower = find_follower(sender_id);
      follower != nullptr && !follower->record_sender(message) && message.has_store_health()) {
    return std::nullopt;
  }
  if (message.has_status_request()) {
    recovery_.answer_request(sender_id, message.status_request(), get_leadership());
  } else if (message.has_status_reply()) {
    receive_status_reply(message);
  } else if (recovery_.may_participate() && synchronize_term(message) &&
             dispatch_message(message)) {
    return message;
  }
  return std::nullopt;
}

void RaftCore::send_messages() {
  if (context_.is_halted()) {
    return;
  }
  recovery_.check_log();
  if (leadership_) {
    leadership_->send_requests();
  } else if (following_) {
    following_->send_reply(recovery_.is_verified());
  }
}

void RaftCore::suspect_peer(ServerId peer_id) {
  if (FollowerProgress* follower = find_follower(peer_id)) {
    follower->record_disconnection();
  }
  if (!following_ || following_->get_leader_id() != peer_id || suspicion_ticks_) {
    return;
  }
  PROBE("raft.leader_suspected");
  std::vector<ServerId> member_ids = list_member_ids(context_.get_membership());
  std::erase(member_ids, peer_id);
  const auto rank = std::ranges::find(member_ids, context_.get_server_id()) - member_ids.begin();
  suspicion_ticks_ = 1 + (kSuspicionStepTicks * static_cast<uint64_t>(rank));
}

FollowerProgress* RaftCore::find_follower(ServerId peer_id) {
  return leadership_ ? leadership_->find_follower(peer_id) : nullptr;
}

std::optional<ServerId> RaftCore::get_leader_id() const {
  if (leadership_) {
    return context_.get_server_id();
  }
  return following_ && !suspicion_ticks_ ? std::optional(following_->get_leader_id())
                                         : std::nullopt;
}

bool RaftCore::synchronize_term(const proto::RaftMessage& message) {
  if (message.term() > context_.get_term()) {
    context_.get_log().set_term_and_vote(message.term(), std::nullopt);
    // A leader that hands over or crashes does not show that the timeout is too short.
    const bool is_timeout = leadership_ ? !leadership_->is_transferring()
                                        : !following_ || (!suspicion_ticks_ &&
                                                          elapsed_ticks_ >= kLeaderStickinessTicks);
    unstable_term_count_ += is_timeout ? 1 : 0;
    clear_role();
  } else if (message.term() < context_.get_term() &&
             (message.has_append_request() || message.has_vote_request())) {
    context_.add_message(message.sender_id());
  }
  return message.term() == context_.get_term();
}

bool RaftCore::dispatch_message(proto::RaftMessage& message) {
  const ServerId sender_id = message.sender_id();
  if (message.has_vote_request()) {
    answer_vote_request(sender_id, message.vote_request());
  } else if (message.has_vote_reply() && campaign_) {
    const bool was_pre_vote = campaign_->is_pre_vote();
    campaign_->receive_reply(message);
    if (was_pre_vote && !campaign_->is_pre_vote()) {
      ++unstable_term_count_;
      restart_election_timer();
    }
    check_campaign();
  } else if (message.has_append_request()) {
    if (Following* following = follow_leader(sender_id)) {
      following->receive_request(std::move(*message.mutable_append_request()));
    }
  } else if (message.has_keepalive()) {
    if (Following* following = follow_leader(sender_id)) {
      following->receive_keepalive();
    }
  } else if (message.has_append_reply() && find_follower(sender_id) != nullptr) {
    find_follower(sender_id)->receive_reply(message.append_reply());
  } else if (message.has_store_health() && find_follower(sender_id) != nullptr) {
    find_follower(sender_id)->set_store_health(message.store_health());
  } else if (message.has_transfer_request() && following_ && !context_.is_stopping()) {
    PROBE("raft.leadership_transfer");
    start_campaign(proto::RAFT_VOTE_PHASE_VOTE);
  } else if (message.has_snapshot_chunk()) {
    return follow_leader(sender_id) != nullptr;
  }
  return (message.has_snapshot_reply() && leadership_) || message.has_repair_request() ||
         message.has_repair_reply() || message.has_replacement_permit() ||
         message.has_suspect_copy_notice();
}

void RaftCore::receive_status_reply(const proto::RaftMessage& message) {
  const bool was_participating = recovery_.may_participate();
  recovery_.receive_reply(message.sender_id(), message.term(), message.status_reply());
  if (!was_participating) {
    schedule_first_campaign();
  }
}

void RaftCore::answer_vote_request(ServerId candidate_id, const proto::RaftVoteRequest& request) {
  const bool is_granted = decide_vote(candidate_id, request);
  proto::RaftMessage& message = request.phase() == proto::RAFT_VOTE_PHASE_VOTE
                                    ? context_.add_message_after_sync(candidate_id)
                                    : context_.add_message(candidate_id);
  proto::RaftVoteReply& reply = *message.mutable_vote_reply();
  reply.set_campaign_id(request.campaign_id());
  reply.set_phase(request.phase());
  reply.set_is_granted(is_granted);
}

bool RaftCore::decide_vote(ServerId candidate_id, const proto::RaftVoteRequest& request) {
  if (!recovery_.may_vote_for(decode_log_position(request.last_position()))) {
    return false;
  }
  if (request.phase() == proto::RAFT_VOTE_PHASE_PRE_VOTE) {
    return !leadership_ &&
           (!following_ || suspicion_ticks_ || elapsed_ticks_ >= kLeaderStickinessTicks);
  }
  RaftLog& log = context_.get_log();
  if (request.phase() == proto::RAFT_VOTE_PHASE_VOTE && !log.get_hard_state().has_voted_for()) {
    log.set_term_and_vote(context_.get_term(), candidate_id);
    campaign_.reset();
    restart_election_timer();
  }
  return log.get_hard_state().has_voted_for() && log.get_hard_state().voted_for() == candidate_id;
}

Following* RaftCore::follow_leader(ServerId leader_id) {
  if (leadership_) {
    return nullptr;
  }
  if (!following_) {
    campaign_.reset();
    following_.emplace(context_, leader_id);
    restart_election_timer();
  }
  elapsed_ticks_ = 0;
  suspicion_ticks_.reset();
  return &*following_;
}

void RaftCore::update_awaited_ids() {
  leaderless_tick_count_ = leadership_ || following_ ? 0 : leaderless_tick_count_ + 1;
  std::vector<ServerId> awaited_ids;
  // Only a member that recovers or campaigns sends requests, which every running peer answers.
  if (leaderless_tick_count_ >= kAwaitedReportTicks && (!recovery_.is_verified() || campaign_)) {
    std::ranges::copy_if(recovery_.list_required_peer_ids(), std::back_inserter(awaited_ids),
                         [this](ServerId id) { return context_.get_silence().is_silent(id); });
  }
  if (!awaited_ids.empty() &&
      (awaited_ids != awaited_ids_ || leaderless_tick_count_ % kAwaitedLogIntervalTicks == 0)) {
    PROBE("raft.members_awaited");
    spdlog::warn(
        "shard_id={} server_id={}: the shard waits for server_ids={}, which do not answer and may "
        "hold committed changes. See \"Shard waits for a server\" in operations.md",
        context_.get_options().shard_id, context_.get_server_id(), awaited_ids);
  }
  awaited_ids_ = std::move(awaited_ids);
}

void RaftCore::measure_leader_stability() {
  const bool is_heard = leadership_ || (following_ && elapsed_ticks_ < kLeaderStickinessTicks);
  stable_tick_count_ = is_heard ? stable_tick_count_ + 1 : 0;
  if (stable_tick_count_ == kStableLeaderTicks && std::exchange(unstable_term_count_, 0) > 1) {
    restart_election_timer();
  }
}

void RaftCore::skip_terms(uint64_t term) {
  if (leadership_ && term > context_.get_term()) {
    context_.get_log().set_term_and_vote(term, context_.get_server_id());
    clear_role();
  }
}

void RaftCore::clear_role() {
  stable_tick_count_ = 0;
  following_.reset();
  campaign_.reset();
  leadership_.reset();
  restart_election_timer();
}

void RaftCore::restart_election_timer() {
  const uint64_t factor = std::clamp<uint64_t>(unstable_term_count_, 1, kMaxElectionTimeoutFactor);
  elapsed_ticks_ = 0;
  suspicion_ticks_.reset();
  timeout_ticks_ = (factor * kMinElectionTimeoutTicks) +
                   (context_.generate_random_number() % (factor * kElectionJitterTicks));
}

void RaftCore::schedule_first_campaign() {
  if (!recovery_.may_participate()) {
    return;
  }
  if (context_.get_server_id() == context_.get_membership().target_ids(0)) {
    start_campaign(proto::RAFT_VOTE_PHASE_PRE_VOTE);
  } else {
    restart_election_timer();
    elapsed_ticks_ = kMinElectionTimeoutTicks - kFirstCampaignDelayTicks;
  }
}

void RaftCore::start_campaign(proto::RaftVotePhase first_phase) {
  clear_role();
  if (recovery_.is_verified() && context_.may_campaign() &&
      (!context_.is_stopping() || leaderless_tick_count_ >= kImpairedCampaignDelayTicks) &&
      context_.is_voter(context_.get_server_id())) {
    campaign_.emplace(context_, first_phase);
    check_campaign();
  }
}

void RaftCore::check_campaign() {
  if (campaign_ && campaign_->is_won()) {
    campaign_.reset();
    leadership_.emplace(context_);
  }
}

}  // namespace epochfs::raft
