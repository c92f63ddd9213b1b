#include "raft/leadership.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "storage/damage_registry.h"

namespace epochfs::raft {
namespace {

// A healthy follower has applied what the leader had applied this long ago.
constexpr size_t kHealthyLagTicks = 10;
constexpr uint64_t kMaxSuccessorSilentTicks = 5;
// A follower that has reported no StoreHealth for this long runs release 0.3.0.
constexpr uint64_t kHealthTimeoutTicks = 30;

}  // namespace

Leadership::Leadership(RaftContext& context)
    : context_(context),
      recent_progress_{{context.get_commit_index(), context.get_applied_position().index}},
      transfer_(context) {
  update_followers();
  append_batch({});
}

void Leadership::advance_tick() {
  ++tick_count_;
  for (auto& [peer_id, follower] : followers_) {
    follower.advance_tick();
  }
  recent_progress_.push_back({context_.get_commit_index(), context_.get_applied_position().index});
  if (recent_progress_.size() > kHealthyLagTicks) {
    recent_progress_.pop_front();
  }
  advance_transfer();
  change_membership();
}

void Leadership::send_requests() {
  update_followers();
  advance_commit_index();
  if (std::exchange(is_round_requested_, false)) {
    ++round_;
  }
  for (auto& [peer_id, follower] : followers_) {
    follower.send_request(round_);
  }
  if (const std::optional<ServerId> successor_id = transfer_.get_active_successor_id()) {
    if (const FollowerProgress* successor = find_follower(*successor_id)) {
      transfer_.send_request(*successor);
    }
  }
}

bool Leadership::may_send_entries() const {
  return std::ranges::any_of(followers_,
                             [](const auto& element) { return element.second.may_send_entry(); });
}

// A member that forgets an acknowledgement normally recovers it from the leader's reply. It does
// not wait for an absent leader, which therefore has the acknowledgements confirmed by another
// round.
void Leadership::advance_commit_index() {
  const RaftLog& log = context_.get_log();
  uint64_t index = get_quorum_value(log.get_durable_index(), &FollowerProgress::get_durable_index);
  if (!context_.counts_in_quorum(context_.get_membership(), context_.get_server_id())) {
    const uint64_t durable_index = std::exchange(
        index, get_quorum_value(log.get_durable_index(), &FollowerProgress::get_confirmed_index));
    if (durable_index > std::max(index, context_.get_commit_index()) &&
        get_confirmed_round() >= confirmation_round_) {
      PROBE("raft.absent_leader_confirms");
      confirmation_round_ = request_round();
      for (auto& [peer_id, follower] : followers_) {
        follower.begin_confirmation(confirmation_round_);
      }
    }
  }
  // A majority does not commit an entry of an earlier term: see Figure 8 of the Raft paper.
  if (log.contains_position({.term = context_.get_term(), .index = index})) {
    context_.raise_commit_index(index);
  }
}

uint64_t Leadership::append_batch(std::string serialized_batch) {
  RaftLog& log = context_.get_log();
  const auto append_fragment = [&](std::string data, bool is_continued) {
    proto::RaftEntry entry;
    entry.set_term(context_.get_term());
    entry.set_data(std::move(data));
    entry.set_is_continued(is_continued);
    log.write_entry(log.get_last_index() + 1, std::move(entry));
  };
  const uint64_t fragment_bytes = context_.get_options().fragment_bytes;
  const uint64_t size_bytes = serialized_batch.size();
  if (size_bytes <= fragment_bytes) {
    append_fragment(std::move(serialized_batch), false);
  } else {
    for (uint64_t offset = 0; offset < size_bytes; offset += fragment_bytes) {
      append_fragment(serialized_batch.substr(offset, fragment_bytes),
                      offset + fragment_bytes < size_bytes);
    }
  }
  return log.get_last_index();
}

uint64_t Leadership::request_round() {
  is_round_requested_ = true;
  return round_ + 1;
}

uint64_t Leadership::get_confirmed_round() const {
  return get_quorum_value(round_, &FollowerProgress::get_acknowledged_round);
}

bool Leadership::has_committed_in_term() const {
  return context_.get_log().contains_position(
      {.term = context_.get_term(), .index = context_.get_commit_index()});
}

bool Leadership::has_responsive_quorum() const {
  return context_.has_quorum(context_.get_membership(), [this](ServerId voter_id) {
    const auto follower = followers_.find(voter_id);
    return follower == followers_.end() ? voter_id == context_.get_server_id()
                                        : follower->second.is_responsive();
  });
}

std::vector<ServerId> Leadership::get_healthy_member_ids() const {
  const uint64_t index = recent_progress_.front().applied_index;
  std::vector<ServerId> member_ids = list_caught_up_member_ids(index);
  std::erase_if(member_ids, [&](ServerId member_id) {
    return member_id == context_.get_server_id()
               ? context_.get_log().get_durable_index() < index || context_.has_stalled_disk()
               : followers_.at(member_id).has_empty_replacement();
  });
  return member_ids;
}

uint64_t Leadership::get_replicated_index() const {
  uint64_t index = context_.get_log().get_last_index();
  for (const auto& [peer_id, follower] : followers_) {
    if (follower.needs_log()) {
      index = std::min(index, follower.get_replicated_index());
    }
  }
  return index;
}

FollowerProgress* Leadership::find_follower(ServerId server_id) {
  const auto follower = followers_.find(server_id);
  return follower == followers_.end() ? nullptr : &follower->second;
}

uint64_t Leadership::get_quorum_value(uint64_t own_value,
                                      uint64_t (FollowerProgress::*get_value)() const) const {
  const auto get_voter_value = [&](ServerId voter_id) {
    if (const auto follower = followers_.find(voter_id); follower != followers_.end()) {
      return (follower->second.*get_value)();
    }
    return voter_id == context_.get_server_id() ? own_value : 0;
  };
  const proto::ShardMembership& membership = context_.get_membership();
  uint64_t quorum_value = 0;
  for (const ServerId voter_id : membership.voter_ids()) {
    const uint64_t value = get_voter_value(voter_id);
    if (value > quorum_value && context_.has_quorum(membership, [&](ServerId id) {
          return get_voter_value(id) >= value;
        })) {
      quorum_value = value;
    }
  }
  return quorum_value;
}

std::vector<ServerId> Leadership::list_silent_follower_ids() const {
  std::vector<ServerId> silent_ids;
  const std::optional<Duration> delay = context_.get_absence_delay();
  for (const auto& [peer_id, follower] : followers_) {
    const Duration silence =
        static_cast<int64_t>(follower.get_silent_tick_count()) * kRaftTickInterval;
    if (delay && (context_.get_silence().is_lost(peer_id) ||
                  (!follower.is_responsive() && silence >= *delay))) {
      silent_ids.push_back(peer_id);
    }
  }
  return silent_ids;
}

std::vector<ServerId> Leadership::list_caught_up_member_ids(uint64_t index) const {
  std::vector<ServerId> member_ids = list_member_ids(context_.get_membership());
  std::erase_if(member_ids, [&](ServerId member_id) {
    const auto follower = followers_.find(member_id);
    return follower == followers_.end() ? member_id != context_.get_server_id()
                                        : !follower->second.has_caught_up_to(index);
  });
  return member_ids;
}

bool Leadership::has_suspect_copy() const {
  return context_.get_store_origin() == proto::STORE_ORIGIN_SUSPECT_COPY ||
         std::ranges::any_of(followers_, [](const auto& element) {
           return element.second.is_responsive() &&
                  element.second.get_store_origin() == proto::STORE_ORIGIN_SUSPECT_COPY;
         });
}

// A leader of an earlier release would return the leadership to the preferred member.
bool Leadership::has_safer_store(ServerId follower_id) const {
  const std::optional<proto::StoreHealth>& health = followers_.at(follower_id).get_store_health();
  return health && health->has_origin() &&
         contains_server(context_.get_membership().target_ids(), follower_id) &&
         storage::get_risk_level(health->origin()) <
             storage::get_risk_level(context_.get_store_origin());
}

// Only a leading reference replaces a suspect copy, so the safest store leads while one exists.
std::optional<ServerId> Leadership::find_successor() const {
  const proto::ShardMembership& membership = context_.get_membership();
  const bool is_surplus = !contains_server(membership.target_ids(), context_.get_server_id()) &&
                          membership.voter_ids_size() > membership.target_ids_size();
  // A new leader serves only once it has applied the whole log. While all stores lag, only a
  // shutdown justifies that wait.
  const Progress& progress = recent_progress_.front();
  const bool prefers_safe_store = has_suspect_copy();
  std::optional<ServerId> damaged_id;
  std::optional<ServerId> old_repair_id;
  for (const ServerId member_id : list_caught_up_member_ids(
           context_.is_shutting_down() ? progress.applied_index : progress.commit_index)) {
    const auto follower = followers_.find(member_id);
    if (follower == followers_.end()) {
      continue;
    }
    const bool is_preferred =
        prefers_safe_store && follower->second.get_store_origin() != context_.get_store_origin()
            ? has_safer_store(member_id)
            : member_id == membership.target_ids(0);
    const bool is_suitable = is_preferred || context_.is_stopping() ||
                             (is_surplus && contains_server(membership.target_ids(), member_id));
    if (!is_suitable || !context_.counts_in_quorum(membership, member_id) ||
        follower->second.get_silent_tick_count() >= kMaxSuccessorSilentTicks) {
      continue;
    }
    if (!follower->second.is_stopping()) {
      return member_id;
    }
    const std::optional<proto::StoreHealth>& health = follower->second.get_store_health();
    if (health && health->origin() == proto::STORE_ORIGIN_OLD_REPAIR) {
      old_repair_id = old_repair_id.value_or(member_id);
    } else if (health && health->damaged_interval_count() != 0) {
      damaged_id = damaged_id.value_or(member_id);
    }
  }
  // An impaired store serves most keys, and a stalled disk serves none. Only an old repair can
  // return wrong values.
  const std::optional<ServerId> impaired_id = damaged_id ? damaged_id : old_repair_id;
  return context_.has_stalled_disk() ? impaired_id : std::nullopt;
}

bool Leadership::has_possible_successor() const {
  return std::ranges::any_of(followers_, [this](const auto& element) {
    const auto& [follower_id, follower] = element;
    return context_.counts_in_quorum(context_.get_membership(), follower_id) &&
           follower.is_responsive() && !follower.is_stopping() &&
           !follower.get_minimum_snapshot_index() &&
           (context_.get_store_origin() != proto::STORE_ORIGIN_SUSPECT_COPY ||
            has_safer_store(follower_id) ||
            (!follower.get_store_health() && tick_count_ < kHealthTimeoutTicks));
  });
}

bool Leadership::removes_repair_source(const proto::ShardMembership& next) const {
  bool awaits_repair = context_.awaits_repair();
  bool removes_source = false;
  for (const auto& [peer_id, follower] : followers_) {
    if (contains_server(next.voter_ids(), peer_id)) {
      awaits_repair = awaits_repair || (follower.is_responsive() && follower.awaits_repair());
    } else if (context_.is_voter(peer_id)) {
      removes_source = !follower.get_minimum_snapshot_index();
    }
  }
  if (awaits_repair && removes_source) {
    PROBE("raft.removal_awaits_repair");
  }
  return awaits_repair && removes_source;
}

// Until an entry of this term is committed, a pending membership of an earlier term could still
// elect a leader, with a majority that is disjoint from one of the next membership.
void Leadership::change_membership() {
  if (is_transferring() || !has_committed_in_term() || context_.has_pending_membership()) {
    return;
  }
  // A learner that has applied the latest membership knows that an older map must not delete it.
  RaftLog& log = context_.get_log();
  const auto& memberships = log.get_memberships();
  const uint64_t index =
      std::max(recent_progress_.front().applied_index,
               memberships.empty() ? log.get_base_position().index : memberships.rbegin()->first);
  const proto::ShardMembership& membership = context_.get_membership();
  const std::vector<ServerId> healthy_ids = list_caught_up_member_ids(index);
  std::optional<proto::ShardMembership> next =
      plan_absent_voters(membership, healthy_ids, list_silent_follower_ids());
  if (next) {
    PROBE("raft.absent_voters_changed");
  } else if (!has_reached_placement(membership, context_.get_placement())) {
    next = plan_next_membership(membership, context_.get_placement(), context_.get_server_id(),
                                healthy_ids);
  }
  if (!next || removes_repair_source(*next)) {
    return;
  }
  PROBE("raft.membership_changed");
  spdlog::info("shard_id={} server_id={}: proposing voter_ids={} absent_ids={} target_ids={}",
               context_.get_options().shard_id, context_.get_server_id(), next->voter_ids(),
               next->absent_ids(), next->target_ids());
  proto::RaftEntry entry;
  entry.set_term(context_.get_term());
  *entry.mutable_membership() = *std::move(next);
  log.write_entry(log.get_last_index() + 1, std::move(entry));
}

void Leadership::update_followers() {
  const uint64_t version = context_.get_membership().version();
  if (std::exchange(followers_version_, version) == version) {
    return;
  }
  const std::vector<ServerId> peer_ids = context_.list_peer_ids();
  std::erase_if(followers_,
                [&](const auto& follower) { return !contains_server(peer_ids, follower.first); });
  for (const ServerId peer_id : peer_ids) {
    followers_.try_emplace(peer_id, context_, peer_id);
  }
}

}  // namespace epochfs::raft
