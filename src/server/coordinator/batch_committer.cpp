#include "server/coordinator/batch_committer.h"

#include <utility>

#include "base/probe.h"

namespace epochfs {
namespace {

uint64_t get_size_bytes(const BatchParts& parts) {
  uint64_t size_bytes = 0;
  for (const auto& [shard_id, part] : parts) {
    size_bytes += part.ByteSizeLong();
  }
  return size_bytes;
}

}  // namespace

std::optional<Result<void>> BatchCommitter::commit_batch(proto::ChangeSet batch, Callback on_done) {
  if (batch.first_sequence() != session_.get_committed_sequence() + 1) {
    return make_error(std::errc::invalid_argument,
                      "first_sequence={} does not follow committed_sequence={}",
                      batch.first_sequence(), session_.get_committed_sequence());
  }
  last_sequence_ = batch.last_sequence();
  ASSIGN_OR_RETURN(parts_,
                   split_batch(std::move(batch), session_.leader.get_cluster_map().shards_size()));
  if (Result<void> result = start_cycle_check(); !result) {
    reset_batch();
    return result;
  }
  for (const auto& [shard_id, part] : parts_) {
    if (shard_id != session_.leader.get_shard_id()) {
      request_validation(shard_id, part);
    }
  }
  if (!validation_calls_.empty() || cycle_check_) {
    on_done_ = std::move(on_done);
    return std::nullopt;
  }
  Result<void> result = validate_and_apply_home_part();
  reset_batch();
  return result;
}

bool BatchCommitter::is_validating_remotely(ShardId shard_id) const {
  return depends_on_ancestors_ ||
         (shard_id != session_.leader.get_shard_id() && parts_.contains(shard_id));
}

bool BatchCommitter::is_recovery() const {
  return session_.record.state().phase() == proto::SESSION_PHASE_RECOVERING;
}

Result<void> BatchCommitter::start_cycle_check() {
  if (session_.record.credential().may_act_as_root()) {
    return {};
  }
  CycleCheck& check = cycle_check_.emplace(session_.leader, session_.get_session_id(),
                                           [this](const Result<void>& result) {
                                             cycle_check_.reset();
                                             handle_check_result(result);
                                           });
  std::optional<Result<void>> result = check.check_batch(parts_);
  depends_on_ancestors_ = !result;
  if (result) {
    cycle_check_.reset();
  }
  return result.value_or(Result<void>());
}

void BatchCommitter::request_validation(ShardId shard_id, const proto::ChangeSet& part) {
  proto::PeerRequest request;
  proto::ValidateRequest& validate = *request.mutable_validate();
  validate.mutable_part()->set_session_id(session_.get_session_id());
  *validate.mutable_part()->mutable_change_set() = part;
  *validate.mutable_credential() = session_.record.credential();
  validate.set_is_recovery(is_recovery());
  validation_calls_[shard_id] = session_.leader.call_shard(
      shard_id, std::move(request),
      std::bind_front(&BatchCommitter::handle_validation, this, shard_id));
}

void BatchCommitter::handle_validation(ShardId shard_id, const proto::PeerReply& reply) {
  validation_calls_.erase(shard_id);
  handle_check_result(reply.has_validate()
                          ? add_validation(shard_id, reply.validate())
                          : make_error(std::errc::protocol_error, "shard_id={}: {}", shard_id,
                                       reply.failure().message()));
}

void BatchCommitter::handle_check_result(Result<void> result) {
  if (result) {
    if (!validation_calls_.empty() || cycle_check_) {
      return;
    }
    PROBE("coordinator.cross_shard_batch");
    result = validate_and_apply_home_part();
  }
  reset_batch();
  std::exchange(on_done_, nullptr)(result);
}

Result<void> BatchCommitter::add_validation(ShardId shard_id, const proto::ValidateReply& reply) {
  if (reply.has_rejection()) {
    return make_error(std::errc::invalid_argument, "shard_id={}: {}", shard_id, reply.rejection());
  }
  entitlements_.add_part(reply);
  for (const proto::LinkImbalance& imbalance : reply.imbalances()) {
    const Link link{imbalance.parent_id(), imbalance.child_id(), imbalance.child_type()};
    imbalances_[link] += imbalance.count();
    if (imbalances_[link] == 0) {
      imbalances_.erase(link);
    }
  }
  return {};
}

// The home part is validated last, so that nothing can happen between its validation and its
// application.
Result<void> BatchCommitter::validate_and_apply_home_part() {
  session_.leader.allow_proposal_split(get_size_bytes(parts_));
  const SessionId session_id = session_.get_session_id();
  auto home_part = parts_.extract(session_.leader.get_shard_id());
  if (home_part) {
    RETURN_IF_ERROR(add_validation(
        home_part.key(),
        session_.home_participant.validate_part(session_id, home_part.mapped(),
                                                session_.record.credential(), is_recovery())));
  }
  if (!imbalances_.empty()) {
    const auto& [link, count] = *imbalances_.begin();
    return make_error(std::errc::invalid_argument,
                      "entries and parent pointers of parent_id={} child_id={} differ by count={}",
                      std::get<0>(link), std::get<1>(link), count);
  }
  RETURN_IF_ERROR(entitlements_.check_balance());
  if (home_part) {
    session_.home_participant.apply_part(session_id, std::move(home_part.mapped()));
  }
  for (auto& [shard_id, part] : parts_) {
    outbox_.add_part(shard_id, std::move(part));
  }
  session_.record.mutable_state()->set_committed_sequence(last_sequence_);
  session_.store_record();
  return {};
}

void BatchCommitter::reset_batch() {
  parts_.clear();
  imbalances_.clear();
  entitlements_ = {};
  validation_calls_.clear();
  cycle_check_.reset();
  depends_on_ancestors_ = false;
}

}  // namespace epochfs
