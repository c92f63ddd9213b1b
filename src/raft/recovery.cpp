#include "raft/recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace epochfs {
namespace {

constexpr int64_t kRoundTicks = 10;
// Skipped under rule 3, so that no term that only the absent members remember is used again.
constexpr uint64_t kSkippedTermCount = 100;

}  // namespace

Recovery::Recovery(RaftContext& context)
    : context_(context),
      highest_own_incarnation_(context.get_log().get_hard_state().incarnation()) {
  start_round();
  send_requests();
  evaluate_replies();
}

void Recovery::advance_tick() {
  if (!is_verified_ && ++round_tick_count_ == kRoundTicks) {
    finish_round();
    start_round();
  }
  if (!is_verified_) {
    send_requests();
  }
}

void Recovery::record_incarnation(ServerId peer_id, uint64_t incarnation) {
  if (incarnation <= get_peer_incarnation(peer_id)) {
    return;
  }
  proto::RaftHardState hard_state = context_.get_log().get_hard_state();
  auto& peers = *hard_state.mutable_peer_incarnations();
  const auto found = std::ranges::find(peers, peer_id, &proto::RaftPeerIncarnation::server_id);
  proto::RaftPeerIncarnation& peer = found == peers.end() ? *peers.Add() : *found;
  peer.set_server_id(peer_id);
  peer.set_incarnation(incarnation);
  context_.get_log().set_hard_state(std::move(hard_state));
}

void Recovery::check_log() {
  RaftLog& log = context_.get_log();
  if (is_verified_ || !required_position_ || log.get_last_position() < *required_position_) {
    return;
  }
  is_verified_ = true;
  proto::RaftHardState hard_state = log.get_hard_state();
  hard_state.set_is_complete(true);
  hard_state.set_incarnation(highest_own_incarnation_ + 1);
  log.set_hard_state(std::move(hard_state));
  for (const ServerId peer_id : context_.get_peer_ids()) {
    context_.add_message_after_sync(peer_id);
  }
}

void Recovery::answer_request(ServerId peer_id, const proto::RaftStatusRequest& request,
                              bool is_leader) {
  const RaftLog& log = context_.get_log();
  proto::RaftStatusReply& reply = *context_.add_message(peer_id).mutable_status_reply();
  reply.set_round_id(request.round_id());
  // A member without a store cannot campaign, so nobody may wait for its log. It lacks a committed
  // entry, whose holders report a higher position.
  if (context_.has_usable_store()) {
    *reply.mutable_last_position() = encode_log_position(log.get_last_position());
  }
  reply.set_is_leader(is_leader);
  reply.set_is_verified(is_verified_);
  reply.set_is_complete(log.get_hard_state().is_complete());
  reply.set_sender_incarnation(log.get_hard_state().incarnation());
  reply.set_requester_incarnation(get_peer_incarnation(peer_id));
  // The peer has just started, so this member's last request probably did not reach it.
  if (!may_participate() && !replies_.contains(peer_id)) {
    send_request(peer_id);
  }
}

void Recovery::receive_reply(ServerId peer_id, uint64_t term, const proto::RaftStatusReply& reply) {
  if (is_verified_ || reply.round_id() != round_id_) {
    return;
  }
  if (reply.requester_incarnation() > highest_own_incarnation_) {
    highest_own_incarnation_ = reply.requester_incarnation();
    mark_disk_old(peer_id);
  }
  const bool is_peer_old =
      !reply.is_verified() && reply.sender_incarnation() < get_peer_incarnation(peer_id);
  replies_[peer_id] = {.term = term,
                       .last_position = decode_log_position(reply.last_position()),
                       .is_leader = reply.is_leader(),
                       .is_verified = reply.is_verified(),
                       .is_complete = reply.is_complete() && !is_peer_old};
  evaluate_replies();
}

bool Recovery::may_vote_for(LogPosition candidate_position) const {
  const RaftLog& log = context_.get_log();
  if (!required_position_ || candidate_position < log.get_last_position()) {
    return false;
  }
  return is_verified_ || (candidate_position >= *required_position_ &&
                          (log.get_hard_state().is_complete() || is_vote_indispensable_));
}

void Recovery::start_round() {
  round_id_ = context_.generate_random_number();
  round_tick_count_ = 0;
  replies_.clear();
}

void Recovery::send_requests() {
  for (const ServerId peer_id : context_.get_peer_ids()) {
    // Until the evidence suffices, a peer that has replied may still become verified or leader.
    if (!may_participate() || !replies_.contains(peer_id)) {
      send_request(peer_id);
    }
  }
}

void Recovery::send_request(ServerId peer_id) {
  context_.add_message(peer_id).mutable_status_request()->set_round_id(round_id_);
}

void Recovery::finish_round() {
  if (!context_.get_log().get_hard_state().is_complete() || !has_complete_majority()) {
    silent_round_counts_.clear();
    return;
  }
  bool has_timed_out = replies_.size() < context_.get_peer_ids().size();
  for (const ServerId peer_id : context_.get_peer_ids()) {
    int64_t& round_count = silent_round_counts_[peer_id];
    round_count = replies_.contains(peer_id) ? 0 : round_count + 1;
    const Duration silence = round_count * kRoundTicks * kRaftTickInterval;
    if (round_count > 0 && silence < context_.get_options().absent_member_timeout) {
      has_timed_out = false;
    }
  }
  // A member that follows a leader reaches its required position without lowering it.
  if (has_timed_out && !(may_participate() && has_current_leader_replied())) {
    proceed_without_absent_members();
  }
}

void Recovery::evaluate_replies() {
  const size_t peer_count = context_.get_peer_ids().size();
  const bool have_all_replied = replies_.size() == peer_count;
  // Every majority that included this member has get_majority_count() - 1 of its peers.
  const bool has_verified_quorum =
      count_replies(&PeerStatus::is_verified) + context_.get_majority_count() - 1 > peer_count;
  if (!have_all_replied && !(has_verified_quorum && has_current_leader_replied())) {
    return;
  }
  is_vote_indispensable_ = have_all_replied && !has_complete_majority();
  LogPosition position;
  for (const auto& [peer_id, status] : replies_) {
    position = std::max(position, status.last_position);
  }
  adopt_evidence(get_highest_term(), position);
}

void Recovery::proceed_without_absent_members() {
  LogPosition position = context_.get_log().get_last_position();
  for (const auto& [peer_id, status] : replies_) {
    if (status.is_complete) {
      position = std::max(position, status.last_position);
    }
  }
  if (required_position_ && *required_position_ <= position) {
    return;
  }
  PROBE("raft.absent_members_timed_out");
  spdlog::warn("shard_id={} server_id={}: proceeding without {} unreachable members",
               context_.get_options().shard_id, context_.get_server_id(),
               context_.get_peer_ids().size() - replies_.size());
  const uint64_t skipped_count = has_current_leader_replied() ? 0 : kSkippedTermCount;
  adopt_evidence(std::max(get_highest_term(), position.term + skipped_count), position);
}

void Recovery::adopt_evidence(uint64_t term, LogPosition position) {
  if (!required_position_) {
    // A forgotten vote in this term may have elected a leader, so the vote counts as spent.
    context_.get_log().set_term_and_vote(term, context_.get_server_id());
  }
  // Each round's bound suffices by itself. A later one is lower if uncommitted entries were lost.
  required_position_ = std::min(position, required_position_.value_or(position));
  check_log();
}

void Recovery::mark_disk_old(ServerId peer_id) {
  const proto::RaftHardState& hard_state = context_.get_log().get_hard_state();
  if (!hard_state.is_complete()) {
    return;
  }
  PROBE("raft.old_disk_detected");
  spdlog::warn(
      "shard_id={} server_id={}: the disk is old: it has incarnation={}, but server {} has seen {}",
      context_.get_options().shard_id, context_.get_server_id(), hard_state.incarnation(), peer_id,
      highest_own_incarnation_);
  context_.get_log().mark_incomplete();
}

uint64_t Recovery::get_peer_incarnation(ServerId peer_id) const {
  const auto& peers = context_.get_log().get_hard_state().peer_incarnations();
  const auto found = std::ranges::find(peers, peer_id, &proto::RaftPeerIncarnation::server_id);
  return found == peers.end() ? 0 : found->incarnation();
}

uint64_t Recovery::get_highest_term() const {
  uint64_t term = context_.get_term();
  for (const auto& [peer_id, status] : replies_) {
    term = std::max(term, status.term);
  }
  return term;
}

size_t Recovery::count_replies(bool PeerStatus::* flag) const {
  return static_cast<size_t>(
      std::ranges::count_if(replies_, [flag](const auto& reply) { return reply.second.*flag; }));
}

bool Recovery::has_current_leader_replied() const {
  return std::ranges::any_of(replies_, [term = get_highest_term()](const auto& reply) {
    return reply.second.is_leader && reply.second.term == term;
  });
}

bool Recovery::has_complete_majority() const {
  const size_t own_count = context_.get_log().get_hard_state().is_complete() ? 1 : 0;
  return count_replies(&PeerStatus::is_complete) + own_count >= context_.get_majority_count();
}

}  // namespace epochfs
