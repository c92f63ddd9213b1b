#include "raft/raft_context.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/probe.h"

namespace epochfs {

RaftContext::RaftContext(ReplicaOptions options, RaftLog& log, uint64_t random_seed)
    : options_(std::move(options)),
      peer_ids_(options_.member_ids),
      log_(log),
      random_(random_seed),
      process_id_(random_()) {
  CHECK(std::erase(peer_ids_, options_.server_id) == 1,
        "server_id={} must occur once in the member_ids of shard_id={}", options_.server_id,
        options_.shard_id);
}

void RaftContext::raise_commit_index(uint64_t index) {
  commit_index_ = std::max(commit_index_, index);
}

void RaftContext::set_applied_position(std::optional<LogPosition> position) {
  applied_position_ = position;
  raise_commit_index(get_applied_position().index);
}

void RaftContext::halt_member(std::string_view reason) {
  PROBE("raft.member_halted");
  spdlog::error(
      "shard_id={} server_id={}: the replica stops: {}. Its data is unchanged; delete the data to "
      "rebuild the replica from the other members",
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
  return queue.back().message;
}

RaftEffects RaftContext::take_effects() { return std::exchange(effects_, {}); }

void RaftContext::set_sender_fields(proto::RaftMessage& message) const {
  message.set_sender_id(options_.server_id);
  message.set_process_id(process_id_);
  message.set_incarnation(log_.get_durable_incarnation());
}

}  // namespace epochfs
