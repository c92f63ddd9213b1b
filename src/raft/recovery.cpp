#include "raft/recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace epochfs::raft {
namespace {

constexpr int64_t kRoundTicks = 10;
constexpr unsigned kIncarnationCounterBits = 32;

}  // namespace

Recovery::Recovery(RaftContext& context)
    : context_(context),
      highest_own_incarnation_(context.get_log().get_hard_state().incarnation()) {
  // The hard state may have been lost with a damaged part of the log.
  if (const uint64_t term = context.get_log().get_last_position().term; term > context.get_term()) {
    context.get_log().set_term_and_vote(term, context.get_server_id());
  }
  start_round();
  send_requests();
  evaluate_replies();
}

void Recovery::advance_tick() {
  if (!is_verified_ && ++round_tick_count_ == kRoundTicks) {
    start_round();
  }
  if (!is_verified_) {
    send_requests();
    // A newer membership or a lost server may have ended the wait for a peer.
    evaluate_replies();
  }
}

void Recovery::record_incarnation(ServerId peer_id, uint64_t incarnation) {
  if (incarnation <= context_.get_peer_incarnation(peer_id)) {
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

bool Recovery::restart_if_superseded(ServerId peer_id, uint64_t own_incarnation) {
  if (!is_verified_ || own_incarnation <= context_.get_log().get_hard_state().incarnation()) {
    return false;
  }
  PROBE("raft.process_superseded");
  spdlog::error(
      "shard_id={}: another process has run as server_id={}. This one verifies its log again",
      context_.get_options().shard_id, context_.get_server_id());
  highest_own_incarnation_ = own_incarnation;
  mark_disk_old(peer_id);
  is_verified_ = false;
  is_vote_indispensable_ = false;
  required_position_.reset();
  start_round();
  send_requests();
  return true;
}

void Recovery::check_log() {
  RaftLog& log = context_.get_log();
  if (is_verified_ || !required_position_ || log.get_last_position() < *required_position_) {
    return;
  }
  is_verified_ = true;
  proto::RaftHardState hard_state = log.get_hard_state();
  hard_state.set_is_complete(true);
  hard_state.set_has_lost_entries(false);
  // Members that did not reply may remember an earlier replica of this server, which the group had
  // removed. Its incarnations were below this floor.
  const uint64_t floor = context_.get_committed_membership().version() << kIncarnationCounterBits;
  hard_state.set_incarnation(std::max(highest_own_incarnation_, floor) + 1);
  log.set_hard_state(std::move(hard_state));
  for (const ServerId peer_id : context_.list_peer_ids()) {
    context_.add_message_after_sync(peer_id);
  }
}

void Recovery::answer_request(ServerId peer_id, const proto::RaftStatusRequest& request,
                              const Leadership* leadership) {
  const RaftLog& log = context_.get_log();
  proto::RaftStatusReply& reply = *context_.add_message(peer_id).mutable_status_reply();
  reply.set_round_id(request.round_id());
  // The log of a follower without a store has fields of its own, which earlier releases ignore.
  if (context_.has_usable_store() || leadership != nullptr) {
    *reply.mutable_last_position() = encode_log_position(log.get_last_position());
  }
  if (!context_.has_usable_store()) {
    *reply.mutable_storeless_last_position() = encode_log_position(log.get_last_position());
    reply.set_storeless_base_index(log.get_base_position().index);
  }
  *reply.mutable_committed_membership() = context_.get_committed_membership();
  if (context_.has_pending_membership()) {
    *reply.mutable_pending_membership() = context_.get_membership();
  }
  reply.set_is_leader(leadership != nullptr);
  reply.set_has_committed_in_term(leadership != nullptr && leadership->has_committed_in_term());
  reply.set_is_verified(is_verified_);
  reply.set_awaits_evidence(!may_participate());
  reply.set_is_complete(log.get_hard_state().is_complete());
  reply.set_has_group_existed(has_group_existed());
  reply.set_has_lost_entries(has_lost_entries());
  reply.set_sender_incarnation(log.get_hard_state().incarnation());
  reply.set_requester_incarnation(context_.get_peer_incarnation(peer_id));
  // The peer has just started, so this member's last request probably did not reach it.
  if (!may_participate() && !replies_.contains(peer_id) && list_peer_ids().contains(peer_id)) {
    send_request(peer_id);
  }
}

void Recovery::receive_reply(ServerId peer_id, uint64_t term, const proto::RaftStatusReply& reply) {
  if (is_verified_ || reply.round_id() != round_id_ ||
      (reply.has_pending_membership() && !is_well_formed(reply.pending_membership()))) {
    return;
  }
  context_.adopt_committed_membership(reply.committed_membership());
  if (reply.requester_incarnation() > highest_own_incarnation_) {
    highest_own_incarnation_ = reply.requester_incarnation();
    mark_disk_old(peer_id);
  }
  const bool is_peer_old =
      !reply.is_verified() && reply.sender_incarnation() < context_.get_peer_incarnation(peer_id);
  replies_[peer_id] = {
      .term = term,
      .last_position = decode_log_position(reply.last_position()),
      .storeless_last_position = decode_log_position(reply.storeless_last_position()),
      .storeless_base_index = reply.storeless_base_index(),
      .pending_membership = reply.pending_membership(),
      .has_committed_in_term = reply.has_committed_in_term(),
      .is_verified = reply.is_verified(),
      .is_complete = reply.is_complete() && !is_peer_old,
      .has_group_existed = reply.has_group_existed(),
      .has_lost_entries = reply.has_lost_entries() && !reply.is_complete(),
      .awaits_evidence = reply.awaits_evidence(),
      .has_unreported_log = !reply.has_last_position() && !reply.has_storeless_last_position()};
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
  for (const ServerId peer_id : list_peer_ids()) {
    // Until the evidence suffices, a peer that has replied may still become verified or leader.
    if (!may_participate() || !replies_.contains(peer_id)) {
      send_request(peer_id);
    }
  }
}

void Recovery::send_request(ServerId peer_id) {
  context_.add_message(peer_id).mutable_status_request()->set_round_id(round_id_);
}

void Recovery::evaluate_replies() {
  const bool have_all_replied = std::ranges::all_of(
      list_required_peer_ids(), [this](ServerId peer_id) { return replies_.contains(peer_id); });
  // A leader that has committed in its term has defeated the memberships that no reply reports.
  if (!have_all_replied && !(has_verified_quorum() && has_current_leader_replied())) {
    return;
  }
  LogPosition position;
  LogPosition storeless_position;
  uint64_t storeless_base_index = 0;
  uint64_t usable_index = context_.get_log().get_last_index();
  for (const auto& [peer_id, status] : replies_) {
    if (!may_lead(peer_id, status)) {
      continue;
    }
    position = std::max(position, status.last_position);
    if (status.storeless_last_position.index == 0) {
      usable_index = std::max(usable_index, status.last_position.index);
    }
    // The log of a peer without a store may have the only other copy of the entries that this
    // member has lost. A log with a zeroed end shows no such loss.
    if (status.storeless_last_position > storeless_position) {
      storeless_position = status.storeless_last_position;
      storeless_base_index = status.storeless_base_index;
    }
  }
  const bool has_gap = has_lost_entries() && storeless_base_index > usable_index;
  const bool has_data = position.index != 0 ||
                        (context_.has_usable_store() && context_.get_log().get_last_index() != 0);
  if (const char* reason =
          has_current_leader_replied() ? nullptr : find_data_loss(has_data, has_gap)) {
    // Early replies of a round may precede the first election of a new group.
    if (round_tick_count_ == kRoundTicks - 1 && !std::exchange(has_logged_data_loss_, true)) {
      PROBE("raft.data_loss_refused");
      spdlog::error(
          "shard_id={} server_id={}: the shard does not start, because {}. Keep all data "
          "directories, and see damage.md",
          context_.get_options().shard_id, context_.get_server_id(), reason);
    }
    return;
  }
  // This member has lost the incarnations of its peers too, so only the others can tell an old
  // disk.
  if (has_lost_entries() && !has_current_leader_replied() &&
      has_incomplete_majority(/*counts_uncertain_peers=*/true)) {
    return;
  }
  if (!has_data && context_.get_options().history == GroupHistory::kUnknown) {
    return;
  }
  is_vote_indispensable_ = have_all_replied && !has_complete_quorum();
  adopt_evidence(get_highest_term(), std::max(position, storeless_position));
}

bool Recovery::has_group_existed() const {
  return context_.get_options().has_retired_files ||
         context_.get_options().history == GroupHistory::kHasExisted ||
         context_.get_log().get_last_index() != 0;
}

bool Recovery::has_lost_entries() const {
  const proto::RaftHardState& hard_state = context_.get_log().get_hard_state();
  // Release 0.4.0 sets `is_complete` on a refilled log without clearing `has_lost_entries`.
  return context_.get_options().has_retired_files && hard_state.has_lost_entries() &&
         !hard_state.is_complete();
}

// A present voter that has not replied is lost. So is a log whose position is unknown.
bool Recovery::has_incomplete_majority(bool counts_uncertain_peers) const {
  return has_present_majority(context_.get_membership(), [&](ServerId voter_id) {
    return voter_id == context_.get_server_id()
               ? !context_.get_log().get_hard_state().is_complete()
               : !has_replied_with(voter_id, &PeerStatus::is_complete) ||
                     has_replied_with(voter_id, &PeerStatus::has_unreported_log) ||
                     (counts_uncertain_peers &&
                      has_replied_with(voter_id, &PeerStatus::awaits_evidence));
  });
}

const char* Recovery::find_data_loss(bool has_data, bool has_gap) const {
  if (!has_data && (has_group_existed() || std::ranges::any_of(replies_, [](const auto& reply) {
                      return reply.second.has_group_existed;
                    }))) {
    return "it has existed before and no replica has a usable store";
  }
  if (has_gap) {
    return "this replica has lost log entries to damage that no usable store has";
  }
  const bool may_retired_log_have_entries =
      has_lost_entries() || std::ranges::any_of(replies_, [this](const auto& reply) {
        return reply.second.has_lost_entries && is_present(context_.get_membership(), reply.first);
      });
  return may_retired_log_have_entries && has_incomplete_majority(/*counts_uncertain_peers=*/false)
             ? "a majority of its replicas has lost log entries, at least one of them to damage"
             : nullptr;
}

void Recovery::adopt_evidence(uint64_t term, LogPosition position) {
  if (!required_position_) {
    context_.get_options().on_participation();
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

uint64_t Recovery::get_highest_term() const {
  uint64_t term = context_.get_term();
  for (const auto& [peer_id, status] : replies_) {
    term = std::max(term, status.term);
  }
  return term;
}

std::vector<const proto::ShardMembership*> Recovery::list_possible_memberships() const {
  const proto::ShardMembership& committed = context_.get_committed_membership();
  std::vector<const proto::ShardMembership*> memberships = {&committed, &context_.get_membership()};
  for (const auto& [peer_id, status] : replies_) {
    if (status.pending_membership.version() > committed.version()) {
      memberships.push_back(&status.pending_membership);
    }
  }
  return memberships;
}

std::set<ServerId> Recovery::list_peer_ids() const {
  std::set<ServerId> peer_ids;
  for (const proto::ShardMembership* membership : list_possible_memberships()) {
    peer_ids.insert(membership->voter_ids().begin(), membership->voter_ids().end());
  }
  peer_ids.erase(context_.get_server_id());
  return peer_ids;
}

std::set<ServerId> Recovery::list_required_peer_ids() const {
  std::set<ServerId> peer_ids = list_peer_ids();
  const std::vector<const proto::ShardMembership*> memberships = list_possible_memberships();
  std::erase_if(peer_ids, [&](ServerId peer_id) {
    return context_.get_silence().is_lost(peer_id) ||
           std::ranges::none_of(memberships, [peer_id](const proto::ShardMembership* membership) {
             return is_present(*membership, peer_id);
           });
  });
  return peer_ids;
}

bool Recovery::has_replied_with(ServerId peer_id, bool PeerStatus::* flag) const {
  const auto reply = replies_.find(peer_id);
  return reply != replies_.end() && reply->second.*flag;
}

// A learner that votes only in another member's pending membership cannot campaign, so nobody may
// wait for its log. Even without it, a quorum of that membership exceeds a minority of the earlier
// voters, so one of them reports each committed entry.
bool Recovery::may_lead(ServerId peer_id, const PeerStatus& status) const {
  return status.has_committed_in_term ||
         contains_server(context_.get_committed_membership().voter_ids(), peer_id) ||
         contains_server(status.pending_membership.voter_ids(), peer_id);
}

bool Recovery::has_verified_quorum() const {
  return std::ranges::none_of(list_possible_memberships(), [this](const auto* membership) {
    return has_present_majority(*membership, [this](ServerId voter_id) {
      return !has_replied_with(voter_id, &PeerStatus::is_verified);
    });
  });
}

bool Recovery::has_current_leader_replied() const {
  return std::ranges::any_of(replies_, [term = get_highest_term()](const auto& reply) {
    return reply.second.has_committed_in_term && reply.second.term == term;
  });
}

bool Recovery::has_complete_quorum() const {
  const RaftLog& log = context_.get_log();
  const bool is_complete = log.get_hard_state().is_complete();
  const proto::ShardMembership& committed = context_.get_committed_membership();
  const proto::ShardMembership* membership = &context_.get_membership();
  LogPosition best_position = is_complete ? log.get_last_position() : LogPosition{};
  for (const auto& [peer_id, status] : replies_) {
    if (status.is_complete && may_lead(peer_id, status) && status.last_position > best_position) {
      best_position = status.last_position;
      const bool is_pending = status.pending_membership.version() > committed.version();
      membership = is_pending ? &status.pending_membership : &committed;
    }
  }
  // A learner whose log is ahead votes for no candidate.
  return context_.has_quorum(*membership, [&](ServerId voter_id) {
    return voter_id == context_.get_server_id()
               ? is_complete
               : has_replied_with(voter_id, &PeerStatus::is_complete) &&
                     replies_.at(voter_id).last_position <= best_position;
  });
}

}  // namespace epochfs::raft
