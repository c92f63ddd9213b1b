#include "raft/raft_context.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/probe.h"

namespace epochfs::raft {

RaftContext::RaftContext(ReplicaOptions options, RaftLog& log, uint64_t random_seed)
    : options_(std::move(options)),
      known_membership_(get_known_membership(options_.placement)),
      log_(log),
      random_(random_seed),
      process_id_(random_()) {
  CHECK(is_well_formed(known_membership_), "shard_id={} has the membership {}", options_.shard_id,
        known_membership_.ShortDebugString());
  adopt_committed_membership(log.get_hard_state().committed_membership());
}

const proto::ShardMembership& RaftContext::get_membership() const {
  const auto& memberships = log_.get_memberships();
  return memberships.empty() ||
                 memberships.rbegin()->second.version() <= known_membership_.version()
             ? known_membership_
             : memberships.rbegin()->second;
}

const proto::ShardMembership& RaftContext::get_committed_membership() const {
  const auto& memberships = log_.get_memberships();
  auto element = memberships.rbegin();
  // A leader appends a membership only after the previous one is committed.
  if (element != memberships.rend() && element->first > commit_index_) {
    ++element;
  }
  return element == memberships.rend() || element->second.version() <= known_membership_.version()
             ? known_membership_
             : element->second;
}

void RaftContext::adopt_committed_membership(const proto::ShardMembership& membership) {
  if (membership.version() <= known_membership_.version() || !is_well_formed(membership)) {
    return;
  }
  known_membership_ = membership;
  // After a restart, the log alone does not show whether its last membership is committed.
  if (log_.get_hard_state().committed_membership().version() < known_membership_.version()) {
    proto::RaftHardState hard_state = log_.get_hard_state();
    *hard_state.mutable_committed_membership() = known_membership_;
    log_.set_hard_state(std::move(hard_state));
  }
}

Result<void> RaftContext::declare_servers_lost(const std::vector<ServerId>& server_ids) {
  const proto::ShardMembership& membership = get_membership();
  std::vector<ServerId> lost_ids;
  std::ranges::copy_if(membership.voter_ids(), std::back_inserter(lost_ids),
                       [&](ServerId voter_id) { return contains_server(server_ids, voter_id); });
  if (membership.voter_ids_size() - lost_ids.size() < get_majority_count(membership)) {
    return make_error(std::errc::invalid_argument,
                      "shard_id={} has no majority of its voter_ids={} without server_ids={}",
                      options_.shard_id, membership.voter_ids(), lost_ids);
  }
  // A recovery may wait for voters of a membership that this member's log does not hold.
  for (const ServerId server_id : server_ids) {
    if (server_id != options_.server_id && server_id < kMaxServerCount) {
      silence_.declare_lost(server_id);
    }
  }
  return {};
}

std::vector<ServerId> RaftContext::list_peer_ids() const {
  std::vector<ServerId> peer_ids = list_member_ids(get_membership());
  std::erase(peer_ids, options_.server_id);
  return peer_ids;
}

void RaftContext::set_placement(proto::ShardPlacement placement) {
  adopt_committed_membership(placement.membership());
  options_.placement = std::move(placement);
}

uint64_t RaftContext::get_peer_incarnation(ServerId peer_id) const {
  const auto& peers = log_.get_hard_state().peer_incarnations();
  const auto found = std::ranges::find(peers, peer_id, &proto::RaftPeerIncarnation::server_id);
  return found == peers.end() ? 0 : found->incarnation();
}

void RaftContext::raise_commit_index(uint64_t index) {
  commit_index_ = std::max(commit_index_, index);
}

void RaftContext::set_applied_position(std::optional<LogPosition> position) {
  if (get_applied_position().index == 0 && position && position->index != 0) {
    options_.on_store_filled();
  }
  applied_position_ = position;
  awaits_repair_ = awaits_repair_ || !position;
  raise_commit_index(get_applied_position().index);
  // The log may now discard the applied entries.
  adopt_committed_membership(get_committed_membership());
}

void RaftContext::halt_member(std::string_view reason) {
  PROBE("raft.member_halted");
  spdlog::error(
      "shard_id={} server_id={}: the replica stops: {}. Keep its data directory, which may hold "
      "the "
      "only copy of committed changes. See \"Stopped replica\" in operations.md",
      options_.shard_id, options_.server_id, reason);
  is_halted_ = true;
}

proto::RaftMessage& RaftContext::add_message(ServerId destination) {
  return add_to_queue(effects_.messages, destination);
}

proto::RaftMessage& RaftContext::add_message_after_sync(ServerId destination) {
  return add_to_queue(effects_.messages_after_sync, destination);
}

proto::RaftMessage& RaftContext::add_to_queue(std::vector<OutgoingRaftMessage>& queue,
                                              ServerId destination) const {
  queue.push_back({.destination = destination});
  queue.back().message.set_term(get_term());
  queue.back().message.set_receiver_incarnation(get_peer_incarnation(destination));
  return queue.back().message;
}

RaftEffects RaftContext::take_effects() { return std::exchange(effects_, {}); }

void RaftContext::set_sender_fields(proto::RaftMessage& message) const {
  message.set_sender_id(options_.server_id);
  message.set_process_id(process_id_);
  message.set_incarnation(log_.get_durable_incarnation());
}

}  // namespace epochfs::raft
