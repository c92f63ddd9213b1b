#include "raft/follower_progress.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace epochfs::raft {
namespace {

constexpr uint64_t kResponseTimeoutTicks = 20;
// A copy takes time in proportion to the shard's size, so a short silence must not restart it.
constexpr uint64_t kSnapshotTimeoutTicks = 600;
// Exceeds the interval of a member's status requests and campaigns.
constexpr uint64_t kOtherProcessTimeoutTicks = 100;

}  // namespace

FollowerProgress::FollowerProgress(RaftContext& context, ServerId follower_id)
    : context_(context), follower_id_(follower_id) {
  start_probing(context.get_log().get_last_index());
}

void FollowerProgress::advance_tick() {
  ++silent_tick_count_;
  for (auto& [process_id, process] : other_processes_) {
    ++process.age_tick_count;
    ++process.silent_tick_count;
  }
  std::erase_if(other_processes_, [](const auto& element) {
    return element.second.silent_tick_count >= kOtherProcessTimeoutTicks;
  });
  is_heartbeat_due_ = true;
  if (has_data_in_flight()) {
    context_.add_message(follower_id_).mutable_keepalive();
  }
}

bool FollowerProgress::record_sender(const proto::RaftMessage& message) {
  const uint64_t process_id = message.process_id();
  const auto other = other_processes_.find(process_id);
  if (other != other_processes_.end() && !message.has_append_reply()) {
    OtherProcess& process = other->second;
    process.silent_tick_count = 0;
    process.has_empty_disk = message.has_status_request() && message.incarnation() == 0;
    // An earlier message may have been in flight when its process ended.
    if (process.age_tick_count >= kResponseTimeoutTicks &&
        !std::exchange(process.is_duplicate, true)) {
      spdlog::error(
          "shard_id={}: two processes run as server_id={}. Stop the one that is not at that "
          "server's address",
          context_.get_options().shard_id, follower_id_);
    }
    return false;
  }
  if (process_id_ && *process_id_ != process_id) {
    other_processes_.erase(process_id);
    other_processes_.try_emplace(*process_id_);
    matched_index_ = 0;
    durable_index_ = 0;
    unconfirmed_index_ = 0;
    applied_index_ = 0;
    snapshot_index_ = 0;
    is_verified_ = false;
    store_health_.reset();
    start_probing(context_.get_log().get_last_index());
  }
  process_id_ = process_id;
  return true;
}

bool FollowerProgress::has_duplicate() const {
  return std::ranges::any_of(other_processes_,
                             [](const auto& element) { return element.second.is_duplicate; });
}

bool FollowerProgress::has_empty_replacement() const {
  return std::ranges::any_of(other_processes_, [](const auto& element) {
    return element.second.has_empty_disk &&
           element.second.silent_tick_count < kResponseTimeoutTicks;
  });
}

void FollowerProgress::receive_reply(const proto::RaftAppendReply& reply) {
  if (reply.round() > sent_round_ || reply.matched_index() > context_.get_log().get_last_index() ||
      reply.durable_index() > reply.matched_index()) {
    return;
  }
  silent_tick_count_ = 0;
  acknowledged_round_ = std::max(acknowledged_round_, reply.round());
  if (reply.has_rejection()) {
    receive_rejection(reply.rejection());
    return;
  }
  is_stopping_ = reply.is_stopping();
  awaits_repair_ = reply.awaits_repair();
  matched_index_ = std::max(matched_index_, reply.matched_index());
  durable_index_ = std::max(durable_index_, reply.durable_index());
  applied_index_ = std::max(applied_index_, reply.applied_index());
  is_verified_ = is_verified_ || reply.is_verified();
  if (state_ == State::kStreaming) {
    sent_index_ = std::max(sent_index_, reply.matched_index());
  } else if (reply.matched_index() >= sent_index_) {
    state_ = State::kStreaming;
    sent_index_ = reply.matched_index();
    ++attempt_id_;
  }
}

void FollowerProgress::receive_rejection(const proto::RaftAppendRejection& rejection) {
  if (rejection.attempt_id() != attempt_id_ || state_ == State::kAwaitingSnapshot) {
    return;
  }
  const RaftLog& log = context_.get_log();
  const LogPosition hint = decode_log_position(rejection.hint_position());
  const LogPosition base = log.get_base_position();
  if (!rejection.needs_snapshot() && hint.index >= base.index && hint.term >= base.term) {
    start_probing(log.find_position_within(hint).index);
    return;
  }
  state_ = State::kAwaitingSnapshot;
  has_own_store_ = !rejection.needs_snapshot() && hint.index != 0;
  // The follower's base is committed. Without this, a leader that needs the follower in order to
  // commit might never apply enough for a snapshot.
  minimum_snapshot_index_ = std::min(rejection.base_index(), log.get_last_index());
  context_.raise_commit_index(minimum_snapshot_index_);
  sent_index_ = log.get_last_index();
}

void FollowerProgress::send_request(uint64_t round) {
  const RaftLog& log = context_.get_log();
  const uint64_t base_index = log.get_base_position().index;
  if (sent_index_ < base_index) {
    if (state_ == State::kAwaitingSnapshot) {
      sent_index_ = base_index;
    } else {
      start_probing(base_index);
    }
  }
  if (may_send_entry()) {
    proto::RaftAppendRequest& request = add_request(round);
    const uint64_t previous_index = sent_index_;
    while (may_send_entry() && log.get_range_bytes(previous_index, sent_index_) <
                                   context_.get_options().fragment_bytes) {
      *request.add_entries() = log.read_entry(++sent_index_);
    }
  }
  if (is_heartbeat_due_ || (round > sent_round_ && is_responsive())) {
    add_request(round);
  }
}

std::optional<uint64_t> FollowerProgress::get_minimum_snapshot_index() const {
  if (state_ != State::kAwaitingSnapshot || !needs_log()) {
    return std::nullopt;
  }
  return minimum_snapshot_index_;
}

void FollowerProgress::finish_snapshot(uint64_t snapshot_index) {
  if (state_ == State::kAwaitingSnapshot) {
    start_probing(snapshot_index);
  }
}

uint64_t FollowerProgress::get_replicated_index() const {
  return std::max(durable_index_, snapshot_index_);
}

bool FollowerProgress::is_responsive() const { return silent_tick_count_ < kResponseTimeoutTicks; }

bool FollowerProgress::needs_log() const {
  return is_responsive() ||
         (state_ == State::kAwaitingSnapshot && silent_tick_count_ < kSnapshotTimeoutTicks);
}

bool FollowerProgress::has_caught_up_to(uint64_t index) const {
  return is_responsive() && is_verified_ && std::min(applied_index_, durable_index_) >= index;
}

void FollowerProgress::start_probing(uint64_t previous_index) {
  state_ = State::kProbing;
  sent_index_ = previous_index;
  ++attempt_id_;
  is_heartbeat_due_ = true;
}

bool FollowerProgress::may_send_entry() const {
  const RaftLog& log = context_.get_log();
  return state_ == State::kStreaming && is_responsive() && sent_index_ < log.get_last_index() &&
         log.get_range_bytes(durable_index_, sent_index_) < context_.get_options().window_bytes;
}

bool FollowerProgress::has_data_in_flight() const {
  return state_ == State::kAwaitingSnapshot ||
         (state_ == State::kStreaming && sent_index_ > matched_index_);
}

proto::RaftAppendRequest& FollowerProgress::add_request(uint64_t round) {
  proto::RaftAppendRequest& request = *context_.add_message(follower_id_).mutable_append_request();
  *request.mutable_previous_position() =
      encode_log_position(context_.get_log().get_position(sent_index_));
  request.set_commit_index(context_.get_commit_index());
  request.set_round(round);
  request.set_attempt_id(attempt_id_);
  request.set_follows_entries(has_data_in_flight());
  sent_round_ = round;
  is_heartbeat_due_ = false;
  return request;
}

}  // namespace epochfs::raft
