#include "simulation/invariants/raft_checker.h"

#include <algorithm>
#include <string_view>

#include "proto/message.pb.h"
#include "raft/membership.h"
#include "simulation/violation.h"

namespace epochfs {

Result<void> RaftChecker::check_send(const Transmission& transmission) {
  const proto::RaftMessage& message = transmission.message.raft();
  const SimulatedProcess& sender = transmission.sender;
  if (message.has_append_request()) {
    return check_append_request(sender.get_options().service_id, message);
  }
  if (const uint64_t durable_index = message.append_reply().durable_index(); durable_index != 0) {
    uint64_t& reported_index = members_[&sender].durable_indexes[message.term()];
    if (durable_index > reported_index) {
      reported_index = durable_index;
      return check_synced(sender, durable_index);
    }
  }
  const proto::RaftVoteReply& vote = message.vote_reply();
  if (vote.is_granted() && vote.phase() == proto::RAFT_VOTE_PHASE_VOTE) {
    return check_vote(sender, vote.campaign_id());
  }
  return {};
}

void RaftChecker::observe_delivery(const Transmission& transmission) {
  const proto::RaftVoteRequest& request = transmission.message.raft().vote_request();
  if (request.phase() == proto::RAFT_VOTE_PHASE_VOTE) {
    members_[transmission.receiver].candidate_positions[request.campaign_id()] =
        request.last_position();
  }
}

bool RaftChecker::is_removed(ShardId shard_id, ServerId server_id) const {
  const auto shard = memberships_.find(shard_id);
  return shard != memberships_.end() &&
         !contains_server(raft::list_member_ids(shard->second.rbegin()->second), server_id);
}

Result<void> RaftChecker::check_append_request(ShardId shard_id,
                                               const proto::RaftMessage& message) {
  const proto::RaftAppendRequest& request = message.append_request();
  auto term = terms_.find({shard_id, message.term()});
  uint64_t index = request.previous_position().index();
  for (const proto::RaftEntry& entry : request.entries()) {
    ++index;
    if (entry.has_membership()) {
      memberships_[shard_id][{entry.term(), index}] = entry.membership();
    }
    if (entry.term() != message.term()) {
      continue;
    }
    if (term == terms_.end()) {
      term = terms_.insert({{shard_id, message.term()}, {.first_index = index}}).first;
      for (auto earlier = terms_.lower_bound({shard_id, 0}); earlier != term; ++earlier) {
        if (index <= earlier->second.commit_index) {
          return make_violation("the leader replaces index={}, but term={} has committed index={}",
                                index, earlier->first.second, earlier->second.commit_index);
        }
      }
    }
    Term& state = term->second;
    if (index > state.last_index) {
      state.last_index = index;
      log_bytes_ += entry.data().size();
      state.batch_bytes += entry.data().size();
      if (state.batch_bytes > max_batch_bytes_) {
        return make_violation("the batch at index={} exceeds max_batch_bytes={}", index,
                              max_batch_bytes_);
      }
      state.batch_bytes = entry.is_continued() ? state.batch_bytes : 0;
    }
  }
  if (term != terms_.end()) {
    term->second.commit_index = std::max(term->second.commit_index, request.commit_index());
  }
  return {};
}

Result<void> RaftChecker::check_synced(const SimulatedProcess& follower,
                                       uint64_t durable_index) const {
  const ProcessOptions& options = follower.get_options();
  const HostedService* service =
      cluster_.find_host(options.address)->find_service(options.service_id);
  Result<void> result;
  service->log->visit_unsynced_records([&](uint64_t, std::string_view bytes) {
    proto::RaftLogRecord record;
    if (record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) && record.has_entry() &&
        record.index() <= durable_index) {
      result = make_violation("the follower has not synced index={}", record.index());
    }
  });
  return result;
}

Result<void> RaftChecker::check_vote(const SimulatedProcess& voter, uint64_t campaign_id) {
  const Member& member = members_.at(&voter);
  const proto::RaftPosition& candidate = member.candidate_positions.at(campaign_id);
  for (const auto& [term_number, durable_index] : member.durable_indexes) {
    const auto term = terms_.find({voter.get_options().service_id, term_number});
    if (term == terms_.end()) {
      continue;
    }
    const uint64_t index = std::min(durable_index, term->second.commit_index);
    if (index >= term->second.first_index &&
        std::pair(candidate.term(), candidate.index()) < std::pair(term_number, index)) {
      return make_violation(
          "the voter has acknowledged the committed entry at term={} index={}, but the "
          "candidate's log ends at term={} index={}",
          term_number, index, candidate.term(), candidate.index());
    }
  }
  return {};
}

}  // namespace epochfs
