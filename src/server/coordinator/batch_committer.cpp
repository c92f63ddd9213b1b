#include "server/coordinator/batch_committer.h"

#include <algorithm>
#include <utility>

#include "base/metrics.h"
#include "base/probe.h"
#include "base/serialization.h"
#include "model/change_set_summary.h"
#include "model/lease_mode.h"
#include "model/wire_fields.h"
#include "server/coordinator/flow_control.h"
#include "server/packs/part_packer.h"
#include "server/snapshot/snapshot_service.h"

namespace epochfs::server {
namespace {

uint64_t count_part_records(const proto::ChangeSet& part) {
  uint64_t record_count = 0;
  for (const proto::ObjectChange& change : part.objects()) {
    record_count += count_records(change);
  }
  return record_count;
}

// Returns each part as a serialized BatchPart, without copying it into one.
std::map<ShardId, std::string> serialize_parts(SessionId session_id, const BatchParts& parts) {
  proto::BatchPart header;
  header.set_session_id(session_id);
  std::map<ShardId, std::string> serialized_parts;
  for (const auto& [shard_id, part] : parts) {
    std::string& output = serialized_parts[shard_id] = serialize_message(header);
    append_wire_field_header(proto::BatchPart::kChangeSetFieldNumber, part.ByteSizeLong(), output);
    append_serialized_message(part, output);
  }
  return serialized_parts;
}

}  // namespace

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
  const proto::ClusterMap& cluster_map = session_.leader.get_cluster_map();
  ASSIGN_OR_RETURN(BatchParts parts, split_batch(std::move(batch), cluster_map.shards_size()));
  parts_ = std::make_shared<BatchParts>(std::move(parts));
  std::optional<Result<void>> result = start_checks();
  if (result) {
    reset_batch();
  } else {
    on_done_ = std::move(on_done);
  }
  return result;
}

std::optional<Result<void>> BatchCommitter::start_checks() {
  const ParticipantQueue& queue = session_.leader.get_participant_queue();
  const PackContext* const packs = session_.leader.find_pack_context();
  RETURN_IF_ERROR(start_cycle_check());
  for (const auto& [shard_id, part] : *parts_) {
    if (shard_id != session_.leader.get_shard_id()) {
      request_validation(shard_id, part);
    } else if (needs_staging() || (packs != nullptr && should_pack_part(*packs, part)) ||
               !queue.is_idle(session_.get_session_id()) ||
               count_part_records(part) > queue.get_limits().record_count) {
      start_home_validation(part);
    }
  }
  std::optional<Result<void>> result = has_pending_checks() ? std::nullopt : validate_and_commit();
  if (!result) {
    stall_timer_.start_periodic(stall_timeout_, [this] {
      is_late_ = true;
      if (is_stalled()) {
        on_stalled_();
      }
    });
  }
  return result;
}

bool BatchCommitter::is_stalled() const {
  return is_late_ && (!validation_calls_.empty() || cycle_check_ || ancestor_check_.is_waiting());
}

void BatchCommitter::record_recall(ShardId shard_id, const proto::Recall& recall) {
  ancestor_check_.record_recall(shard_id, recall);
  if (!depends_on_leases(shard_id)) {
    return;
  }
  const auto part = parts_->find(shard_id);
  const auto is_changed = [&](const proto::Lease& limit) {
    const auto& changes = part->second.objects();
    const auto change = std::partition_point(
        changes.begin(), changes.end(),
        [&](const auto& other) { return other.inode_id() < limit.begin_inode_id(); });
    return change != changes.end() &&
           make_object_range(change->inode_id()).overlaps(get_range(limit));
  };
  if (part == parts_->end() || std::ranges::none_of(recall.limits(), is_changed)) {
    unrelated_recall_ids_.emplace(shard_id, recall.generation());
  }
}

void BatchCommitter::invalidate_checks() {
  are_checks_outdated_ = true;
  ancestor_check_.discard_results();
}

void BatchCommitter::repeat_checks() {
  PROBE("coordinator.checks_repeated");
  const Duration next_timeout = 2 * stall_timeout_;
  if (session_.is_recovering()) {
    reset_batch();
    stall_timeout_ = next_timeout;
    std::exchange(on_done_, nullptr)(make_error(std::errc::resource_unavailable_try_again,
                                                "a lease was revoked during the validation"));
    return;
  }
  reset_checks();
  stall_timeout_ = next_timeout;
  if (const std::optional<Result<void>> result = start_checks()) {
    finish_batch(*result);
  }
}

bool BatchCommitter::needs_staging() const {
  return size_bytes_ > std::max(session_.leader.get_participant_queue().get_limits().written_bytes,
                                kMaxImmediateBytes) &&
         !parts_->empty() && has_sliced_format(session_.leader.get_cluster_map());
}

bool BatchCommitter::depends_on_leases(ShardId shard_id) const {
  return depends_on_ancestors_ || (shard_id == session_.leader.get_shard_id()
                                       ? is_home_part_sliced_
                                       : parts_ != nullptr && parts_->contains(shard_id));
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
  std::optional<Result<void>> result = check.check_batch(*parts_);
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

void BatchCommitter::start_home_validation(const proto::ChangeSet& part) {
  PROBE("coordinator.home_part_sliced");
  is_home_part_sliced_ = true;
  is_home_validation_pending_ = true;
  session_.leader.get_participant_queue().validate_part(
      session_.get_session_id(), {parts_, &part}, session_.record.credential(),
      session_.is_recovering(), ParticipantQueue::Start::kInLaterTask,
      batch_lifetime_.guard_callback([this](const proto::ValidateReply& reply) {
        is_home_validation_pending_ = false;
        handle_check_result(add_validation(session_.leader.get_shard_id(), reply));
      }));
}

bool BatchCommitter::has_pending_checks() const {
  return !validation_calls_.empty() || cycle_check_ || is_home_validation_pending_;
}

void BatchCommitter::handle_check_result(const Result<void>& result) {
  const auto commit = [this] {
    if (const std::optional<Result<void>> outcome = validate_and_commit()) {
      finish_batch(*outcome);
    }
  };
  if (!result) {
    finish_batch(result);
  } else if (has_pending_checks()) {
    return;
  } else if (are_checks_outdated_) {
    repeat_checks();
  } else if (size_bytes_ <= kMaxImmediateBytes) {
    commit();
  } else {
    session_.flow_control.request_turn(session_, 0, commit);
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
  size_bytes_ -= std::min(size_bytes_, replace_packed_writes(reply, parts_->at(shard_id)));
  entitlements_.add_part(reply);
  links_.add_imbalances(reply);
  // A mount of release 0.3.0 can write back pages after it has released their ancestors.
  if (session_.record.max_format_version() >= 4) {
    ancestor_check_.add_part(reply);
  }
  return {};
}

// Unless it is sliced, the home part is validated last, so that nothing can happen between its
// validation and the commit.
std::optional<Result<void>> BatchCommitter::validate_and_commit() {
  session_.leader.allow_proposal_split(size_bytes_);
  const auto home_part = parts_->find(session_.leader.get_shard_id());
  if (home_part != parts_->end() && !is_home_part_sliced_) {
    const std::optional<proto::ValidateReply> reply =
        session_.home_participant
            .start_validation(session_.get_session_id(), home_part->second,
                              session_.record.credential(), session_.is_recovering())
            ->validate_slice(session_.leader.get_participant_queue().get_limits().record_count);
    if (!reply) {
      start_home_validation(home_part->second);
      return std::nullopt;
    }
    RETURN_IF_ERROR(add_validation(home_part->first, *reply));
  }
  if (ancestor_check_.has_unverified_directories()) {
    is_home_part_sliced_ = depends_on_ancestors_ = true;
    ancestor_check_.start_check(std::bind_front(&BatchCommitter::handle_check_result, this));
    return std::nullopt;
  }
  RETURN_IF_ERROR(links_.check_all_links());
  RETURN_IF_ERROR(entitlements_.check_balance());
  if (needs_staging()) {
    start_staging();
    return std::nullopt;
  }
  commit_parts();
  return Result<void>();
}

void BatchCommitter::start_staging() {
  const auto result = std::make_shared<std::map<ShardId, std::string>>();
  session_.leader.get_runtime().run_in_background(
      [result, session_id = session_.get_session_id(), parts = parts_] {
        *result = serialize_parts(session_id, *parts);
      },
      batch_lifetime_.guard_callback([this, result] {
        unstaged_parts_ = std::move(*result);
        session_.flow_control.request_turn(session_, 0, [this] { stage_next_chunk(0); });
      }));
}

// `offset` is within the first unstaged part.
void BatchCommitter::stage_next_chunk(uint64_t offset) {
  if (unstaged_parts_.empty()) {
    commit_parts();
    finish_batch({});
    return;
  }
  const auto& [shard_id, part] = *unstaged_parts_.begin();
  const uint64_t chunk_bytes = std::min(
      part.size() - offset, session_.leader.get_participant_queue().get_limits().written_bytes);
  session_.leader.allow_proposal_split(chunk_bytes);
  outbox_.stage_chunk(shard_id, last_sequence_, part.substr(offset, chunk_bytes));
  offset += chunk_bytes;
  if (offset == part.size()) {
    unstaged_parts_.erase(unstaged_parts_.begin());
    offset = 0;
  }
  session_.flow_control.request_turn(session_, 0, [this, offset] { stage_next_chunk(offset); });
}

void BatchCommitter::commit_parts() {
  const SnapshotNumber number =
      session_.home_participant.get_snapshots().get_state().get_last_number();
  session_.leader.report_batch({session_.leader.get_term(), session_.get_session_id(),
                                session_.get_committed_sequence() + 1, last_sequence_, number});
  for (auto& [shard_id, part] : *parts_) {
    part.set_snapshot_number(number);
    ancestor_check_.record_commit(part);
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
}

void BatchCommitter::reset_batch() {
  reset_checks();
  parts_.reset();
  unrelated_recall_ids_.clear();
  stall_timeout_ = kMinStallTimeout;
}

void BatchCommitter::reset_checks() {
  batch_lifetime_.cancel_callbacks();
  stall_timer_.cancel();
  is_late_ = are_checks_outdated_ = false;
  is_home_part_sliced_ = false;
  is_home_validation_pending_ = false;
  links_ = {};
  entitlements_ = {};
  validation_calls_.clear();
  cycle_check_.reset();
  ancestor_check_.reset_batch();
  depends_on_ancestors_ = false;
}

}  // namespace epochfs::server
