#include "server/coordinator/batch_committer.h"

#include <utility>

#include "base/metrics.h"
#include "base/probe.h"
#include "server/coordinator/flow_control.h"

namespace epochfs::server {

BatchCommitter::~BatchCommitter() {
  session_.flow_control.scheduler.cancel_turn(session_.get_session_id());
}

std::optional<Result<void>> BatchCommitter::commit_batch(proto::ChangeSet batch,
                                                         uint64_t size_bytes, Callback on_done) {
  if (batch.first_sequence() != session_.get_committed_sequence() + 1) {
    return make_error(std::errc::invalid_argument,
                      "first_sequence={} does not follow committed_sequence={}",
                      batch.first_sequence(), session_.get_committed_sequence());
  }
  last_sequence_ = batch.last_sequence();
  size_bytes_ = size_bytes;
  object_count_ = batch.objects_size();
  ASSIGN_OR_RETURN(parts_,
                   split_batch(std::move(batch), session_.leader.get_cluster_map().shards_size()));
  if (Result<void> result = start_cycle_check(); !result) {
    reset_batch();
    return result;
  }
  for (const auto& [shard_id, part] : parts_) {
    if (shard_id != session_.leader.get_shard_id()) {
      request_validation(shard_id, part);
    } else if (part.objects_size() > session_.flow_control.slice_record_count) {
      start_home_validation();
    }
  }
  if (has_pending_checks()) {
    on_done_ = std::move(on_done);
    return std::nullopt;
  }
  Result<void> result = validate_and_apply_home_part();
  reset_batch();
  return result;
}

bool BatchCommitter::depends_on_leases(ShardId shard_id) const {
  return depends_on_ancestors_ ||
         (shard_id == session_.leader.get_shard_id() ? is_home_part_sliced_
                                                     : parts_.contains(shard_id));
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
  PROBE("coordinator.cross_shard_batch");
  proto::PeerRequest request;
  proto::ValidateRequest& validate = *request.mutable_validate();
  validate.mutable_part()->set_session_id(session_.get_session_id());
  *validate.mutable_part()->mutable_change_set() = part;
  *validate.mutable_credential() = session_.record.credential();
  validate.set_is_recovery(session_.is_recovering());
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

void BatchCommitter::start_home_validation() {
  PROBE("coordinator.home_part_sliced");
  is_home_part_sliced_ = true;
  home_validation_ = session_.home_participant.start_validation(
      session_.get_session_id(), parts_.at(session_.leader.get_shard_id()),
      session_.record.credential(), session_.is_recovering());
  session_.flow_control.request_turn(session_, 0, [this] { validate_next_slice(); });
}

void BatchCommitter::validate_next_slice() {
  if (const auto reply =
          home_validation_->validate_slice(session_.flow_control.slice_record_count)) {
    home_validation_.reset();
    handle_check_result(add_validation(session_.leader.get_shard_id(), *reply));
  } else {
    session_.flow_control.request_turn(session_, 0, [this] { validate_next_slice(); });
  }
}

bool BatchCommitter::has_pending_checks() const {
  return !validation_calls_.empty() || cycle_check_ || home_validation_ != nullptr;
}

void BatchCommitter::handle_check_result(const Result<void>& result) {
  if (!result) {
    finish_batch(result);
  } else if (has_pending_checks()) {
    return;
  } else if (size_bytes_ <= kMaxImmediateBytes) {
    finish_batch(validate_and_apply_home_part());
  } else {
    session_.flow_control.request_turn(session_, 0,
                                       [this] { finish_batch(validate_and_apply_home_part()); });
  }
}

void BatchCommitter::finish_batch(const Result<void>& result) {
  session_.flow_control.scheduler.cancel_turn(session_.get_session_id());
  reset_batch();
  std::exchange(on_done_, nullptr)(result);
}

Result<void> BatchCommitter::add_validation(ShardId shard_id, const proto::ValidateReply& reply) {
  if (reply.has_rejection()) {
    return make_error(std::errc::invalid_argument, "shard_id={}: {}", shard_id, reply.rejection());
  }
  entitlements_.add_part(reply);
  links_.add_imbalances(reply);
  return {};
}

// Unless it is sliced, the home part is validated last, so that nothing can happen between its
// validation and its application.
Result<void> BatchCommitter::validate_and_apply_home_part() {
  session_.leader.allow_proposal_split(size_bytes_);
  const SessionId session_id = session_.get_session_id();
  auto home_part = parts_.extract(session_.leader.get_shard_id());
  if (home_part && !is_home_part_sliced_) {
    RETURN_IF_ERROR(add_validation(
        home_part.key(), session_.home_participant.validate_part(session_id, home_part.mapped(),
                                                                 session_.record.credential(),
                                                                 session_.is_recovering())));
  }
  RETURN_IF_ERROR(links_.check_all_links());
  RETURN_IF_ERROR(entitlements_.check_balance());
  if (home_part) {
    session_.home_participant.apply_part(session_id, std::move(home_part.mapped()));
  }
  for (auto& [shard_id, part] : parts_) {
    outbox_.add_part(shard_id, std::move(part));
  }
  COUNT_METRIC("committed_batches_total", "Batches that this server committed as a coordinator.",
               1);
  COUNT_METRIC("committed_mutations_total", "Mutations in those batches, before folding.",
               last_sequence_ - session_.get_committed_sequence());
  COUNT_METRIC("committed_object_changes_total", "Changed objects in those batches, after folding.",
               object_count_);
  session_.record.mutable_state()->set_committed_sequence(last_sequence_);
  session_.store_record();
  return {};
}

void BatchCommitter::reset_batch() {
  home_validation_.reset();
  is_home_part_sliced_ = false;
  parts_.clear();
  links_ = {};
  entitlements_ = {};
  validation_calls_.clear();
  cycle_check_.reset();
  depends_on_ancestors_ = false;
}

}  // namespace epochfs::server
