#include "raft/following.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace epochfs::raft {
namespace {

bool has_valid_entries(const proto::RaftAppendRequest& request, uint64_t leader_term) {
  uint64_t term = request.previous_position().term();
  for (const proto::RaftEntry& entry : request.entries()) {
    if (entry.term() < term || (entry.has_membership() && !is_well_formed(entry.membership()))) {
      return false;
    }
    term = entry.term();
  }
  return term <= leader_term;
}

}  // namespace

void Following::receive_request(proto::RaftAppendRequest request) {
  if (!has_valid_entries(request, context_.get_term())) {
    return;
  }
  RaftLog& log = context_.get_log();
  const uint64_t base_index = log.get_base_position().index;
  const LogPosition previous = decode_log_position(request.previous_position());
  const bool is_new_round = request.round() > round_;
  round_ = std::max(round_, request.round());
  // Compacted entries are committed, so they match the leader's.
  if (!context_.has_usable_store() ||
      (previous.index >= base_index && !log.contains_position(previous))) {
    reject_request(request);
    return;
  }

  is_reply_due_ = is_reply_due_ || is_new_round || request.entries().empty();
  uint64_t index = previous.index;
  for (proto::RaftEntry& entry : *request.mutable_entries()) {
    ++index;
    if (index < base_index || log.contains_position({.term = entry.term(), .index = index})) {
      continue;
    }
    if (!check_overwrite(index)) {
      return;
    }
    log.write_entry(index, std::move(entry));
  }
  matched_index_ = std::max({matched_index_.value_or(0), index, base_index});
  context_.raise_commit_index(std::min(request.commit_index(), *matched_index_));
}

void Following::send_reply(bool is_verified) {
  if (!matched_index_ || !context_.has_usable_store()) {
    return;
  }
  const uint64_t durable_index =
      context_.is_store_backlogged()
          ? reported_durable_index_
          : std::min(*matched_index_, context_.get_log().get_durable_index());
  if (!is_reply_due_ && durable_index == reported_durable_index_) {
    return;
  }
  is_reply_due_ = false;
  reported_durable_index_ = durable_index;
  proto::RaftAppendReply& reply = *context_.add_message(leader_id_).mutable_append_reply();
  reply.set_round(round_);
  reply.set_matched_index(*matched_index_);
  reply.set_durable_index(durable_index);
  reply.set_applied_index(context_.get_applied_position().index);
  reply.set_is_verified(is_verified);
  reply.set_is_stopping(context_.is_stopping());
  reply.set_awaits_repair(context_.awaits_repair());
}

void Following::reject_request(const proto::RaftAppendRequest& request) {
  const RaftLog& log = context_.get_log();
  const LogPosition previous = decode_log_position(request.previous_position());
  if (context_.has_usable_store() && !check_overwrite(previous.index)) {
    return;
  }
  proto::RaftAppendReply& reply = *context_.add_message(leader_id_).mutable_append_reply();
  reply.set_round(round_);
  proto::RaftAppendRejection& rejection = *reply.mutable_rejection();
  rejection.set_attempt_id(request.attempt_id());
  *rejection.mutable_hint_position() = encode_log_position(log.find_position_within(previous));
  rejection.set_needs_snapshot(!context_.has_usable_store());
  rejection.set_base_index(log.get_base_position().index);
}

bool Following::check_overwrite(uint64_t index) {
  if (index <= std::max(context_.get_commit_index(), matched_index_.value_or(0))) {
    context_.halt_member(fmt::format("leader {} of term={} contradicts the entry at index={}",
                                     leader_id_, context_.get_term(), index));
    return false;
  }
  if (index <= context_.get_log().get_last_index()) {
    PROBE("raft.conflicting_entry");
  }
  return true;
}

}  // namespace epochfs::raft
