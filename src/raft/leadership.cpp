#include "raft/leadership.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "base/probe.h"

namespace epochfs {
namespace {

// A healthy follower has applied what the leader had applied this long ago.
constexpr size_t kHealthyLagTicks = 10;
// How long the preferred leader must have been healthy. It doubles with each failed transfer.
constexpr uint64_t kInitialTransferDelayTicks = 30;
constexpr uint64_t kMaxTransferDelayTicks = 3000;
constexpr uint64_t kTransferTimeoutTicks = 10;

}  // namespace

Leadership::Leadership(RaftContext& context)
    : context_(context),
      recent_applied_indexes_{context.get_applied_position().index},
      transfer_delay_ticks_(kInitialTransferDelayTicks) {
  for (const ServerId peer_id : context.get_peer_ids()) {
    followers_.try_emplace(peer_id, context, peer_id);
  }
  append_batch({});
}

void Leadership::advance_tick() {
  for (auto& [peer_id, follower] : followers_) {
    follower.advance_tick();
  }
  recent_applied_indexes_.push_back(context_.get_applied_position().index);
  if (recent_applied_indexes_.size() > kHealthyLagTicks) {
    recent_applied_indexes_.pop_front();
  }
  advance_transfer();
}

void Leadership::send_requests() {
  const RaftLog& log = context_.get_log();
  const uint64_t index =
      get_majority_value(log.get_durable_index(), &FollowerProgress::get_durable_index);
  // A majority does not commit an entry of an earlier term: see Figure 8 of the Raft paper.
  if (log.contains_position({.term = context_.get_term(), .index = index})) {
    context_.raise_commit_index(index);
  }
  if (std::exchange(is_round_requested_, false)) {
    ++round_;
  }
  for (auto& [peer_id, follower] : followers_) {
    follower.send_requests(round_);
  }
  send_transfer_request();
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
  return get_majority_value(round_, &FollowerProgress::get_acknowledged_round);
}

bool Leadership::has_responsive_majority() const {
  const auto responsive_count = std::ranges::count_if(
      followers_, [](const auto& follower) { return follower.second.is_responsive(); });
  return static_cast<size_t>(responsive_count) + 1 >= context_.get_majority_count();
}

std::vector<ServerId> Leadership::get_healthy_member_ids() const {
  std::vector<ServerId> member_ids = context_.get_options().member_ids;
  std::erase_if(member_ids, [this](ServerId member_id) {
    return member_id != context_.get_server_id() && !is_healthy(followers_.at(member_id));
  });
  return member_ids;
}

uint64_t Leadership::get_replicated_index() const {
  uint64_t index = context_.get_log().get_last_index();
  for (const auto& [peer_id, follower] : followers_) {
    if (follower.is_responsive()) {
      index = std::min(index, follower.get_durable_index());
    }
  }
  return index;
}

uint64_t Leadership::get_majority_value(uint64_t own_value,
                                        uint64_t (FollowerProgress::*get_value)() const) const {
  absl::InlinedVector<uint64_t, 8> values = {own_value};
  for (const auto& [peer_id, follower] : followers_) {
    values.push_back((follower.*get_value)());
  }
  std::ranges::sort(values, std::greater());
  return values[context_.get_majority_count() - 1];
}

bool Leadership::is_healthy(const FollowerProgress& follower) const {
  return follower.has_caught_up_to(recent_applied_indexes_.front());
}

void Leadership::advance_transfer() {
  const auto successor = followers_.find(context_.get_preferred_leader_id());
  if (successor == followers_.end()) {
    return;
  }
  const bool is_stable = is_healthy(successor->second) &&
                         successor->second.get_silent_tick_count() < kTransferTimeoutTicks / 2;
  successor_healthy_tick_count_ = is_stable ? successor_healthy_tick_count_ + 1 : 0;
  if (transfer_tick_count_ >= kTransferTimeoutTicks) {
    PROBE("raft.transfer_timed_out");
    transfer_tick_count_ = 0;
    successor_healthy_tick_count_ = 0;
    transfer_delay_ticks_ = std::min(2 * transfer_delay_ticks_, kMaxTransferDelayTicks);
  } else if (is_transferring() || successor_healthy_tick_count_ >= transfer_delay_ticks_) {
    ++transfer_tick_count_;
  }
  is_transfer_request_due_ = is_transferring();
}

void Leadership::send_transfer_request() {
  const ServerId successor_id = context_.get_preferred_leader_id();
  const uint64_t last_index = context_.get_log().get_last_index();
  // Waiting for the commit gives the proposals that are in the log a known outcome.
  if (is_transfer_request_due_ && context_.get_commit_index() == last_index &&
      followers_.at(successor_id).get_durable_index() == last_index) {
    is_transfer_request_due_ = false;
    context_.add_message(successor_id).mutable_transfer_request();
  }
}

}  // namespace epochfs
