#include "server/coordinator/commit_queue.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "model/change_set_summary.h"
#include "model/limits.h"
#include "server/coordinator/flow_control.h"

namespace epochfs::server {
namespace {

constexpr Duration kRepetitionCheckInterval = std::chrono::milliseconds(100);
constexpr uint64_t kBatchOverheadBytes = kKiB;
// A batch is parsed in the background if it exceeds a slice's records or this fraction of its size.
constexpr uint64_t kInlineParseDivisor = 4;

}  // namespace

CommitQueue::CommitQueue(SessionContext& session, BatchCommitter& committer,
                         std::function<void(bool is_committed)> on_batch_finished)
    : session_(session),
      flow_control_(session.flow_control),
      committer_(committer),
      on_batch_finished_(std::move(on_batch_finished)),
      repetition_timer_(session.leader.get_runtime()) {
  flow_control_.credits.add_session(session.get_session_id(), session.record.site_name());
}

CommitQueue::~CommitQueue() {
  flow_control_.scheduler.cancel_turn(session_.get_session_id());
  flow_control_.credits.remove_session(session_.get_session_id());
}

void CommitQueue::handle_request(proto::CommitRequest request, const Requester& requester) {
  const std::string& change_set =
      request.has_encoded_batch() ? request.encoded_batch().change_set() : request.change_set();
  const Result<ChangeSetSummary> summary = summarize_change_set(change_set);
  if (!summary) {
    send_reply_after_commit(session_.leader, requester,
                            make_reply(tl::unexpected(summary.error())));
    return;
  }
  flow_control_.credits.record_arrival(session_.get_session_id(), summary->first_sequence);
  const BatchKey key{summary->first_sequence, requester.get_request_id()};
  if (!batches_.contains(key)) {
    const uint64_t encoded_bytes = request.encoded_batch().ByteSizeLong();
    if (encoded_bytes > kMaxChangeSetBytes ||
        request.encoded_batch().chunks_size() * kMaxInlineDataBytes > change_set.size()) {
      send_reply_after_commit(session_.leader, requester,
                              make_decoding_reply("encoded_batch has too many bytes or chunks"));
      return;
    }
    const uint64_t size_bytes =
        std::max<uint64_t>(change_set.size(), encoded_bytes) + kBatchOverheadBytes;
    const bool is_next = is_ready(key.first) && !has_queued_ready_batch();
    if (!flow_control_.credits.can_queue_batch(size_bytes, is_next)) {
      drop_batch(key.first, requester);
      return;
    }
    Batch& batch = batches_[key] = {.last_sequence = summary->last_sequence,
                                    .size_bytes = size_bytes,
                                    .record_count = summary->record_count};
    queued_bytes_ += size_bytes;
    if (request.has_encoded_batch()) {
      batch.decoder =
          std::make_unique<BatchDecoder>(session_.deltas, session_.record.credential(),
                                         std::move(*request.mutable_encoded_batch()),
                                         std::bind_front(&CommitQueue::finish_decoding, this, key));
    } else {
      batch.change_set = std::move(*request.mutable_change_set());
    }
  }
  batches_[key].requesters.add_requester(requester);
  commit_ready_batches();
}

void CommitQueue::promote_backlog() {
  flow_control_.credits.record_recall(session_.get_session_id());
  flow_control_.scheduler.make_turn_urgent(session_.get_session_id());
}

void CommitQueue::drop_batch(Sequence first_sequence, const Requester& requester) {
  PROBE("coordinator.commit_queue_full");
  if (!dropped_) {
    dropped_ = {.first_sequence = first_sequence};
    repetition_timer_.start_periodic(kRepetitionCheckInterval,
                                     [this] { request_dropped_batches(); });
  }
  dropped_->first_sequence = std::min(dropped_->first_sequence, first_sequence);
  dropped_->requesters.add_requester(requester);
}

void CommitQueue::request_dropped_batches() {
  if (!dropped_->requesters.is_connected() ||
      (is_ready(dropped_->first_sequence) && !has_queued_ready_batch() &&
       flow_control_.credits.can_queue_batch(kMaxChangeSetBytes + kBatchOverheadBytes,
                                             /*is_next=*/true))) {
    repetition_timer_.cancel();
    std::exchange(dropped_, std::nullopt)->requesters.close_connections();
  }
}

bool CommitQueue::has_queued_ready_batch() const {
  return !batches_.empty() && is_ready(batches_.begin()->first.first);
}

void CommitQueue::answer_all_requests(const proto::Message& reply) {
  for (auto& [key, batch] : batches_) {
    send_reply_after_commit(session_.leader, std::move(batch.requesters), reply);
  }
  if (dropped_) {
    dropped_->requesters.close_connections();
  }
  flow_control_.credits.answer_all_requests(session_.get_session_id(), reply);
}

bool CommitQueue::is_ready(Sequence first_sequence) const {
  return first_sequence <= session_.get_committed_sequence() + 1;
}

void CommitQueue::finish_decoding(BatchKey key, Result<std::string> change_set) {
  if (change_set) {
    PROBE("coordinator.batch_decoded");
    Batch& batch = batches_.at(key);
    batch.change_set = *std::move(change_set);
    batch.decoder.reset();
  } else {
    answer_batch(key, make_decoding_reply(change_set.error().message));
  }
  commit_ready_batches();
}

void CommitQueue::commit_ready_batches() {
  const SliceLimits& limits = session_.leader.get_participant_queue().get_limits();
  uint64_t immediate_bytes = 0;
  while (!is_start_pending_ && !committer_.is_validating() && !batches_.empty()) {
    const BatchKey key = batches_.begin()->first;
    const Batch& batch = batches_.begin()->second;
    if (batch.last_sequence <= session_.get_committed_sequence()) {
      PROBE("coordinator.duplicate_batch");
      answer_batch(key, make_reply({}));
    } else if (!is_ready(key.first)) {
      PROBE("coordinator.batch_out_of_order");
      break;
    } else if (batch.decoder != nullptr) {
      break;
    } else if (immediate_bytes + batch.size_bytes <= kMaxImmediateBytes) {
      immediate_bytes += batch.size_bytes;
      start_commit(key);
    } else if (batch.size_bytes < limits.written_bytes / kInlineParseDivisor &&
               batch.record_count <= limits.record_count) {
      commit_in_turn(key);
    } else {
      parse_in_background(key);
    }
  }
  flow_control_.credits.update_queue(
      session_.get_session_id(), queued_bytes_,
      has_queued_ready_batch() ? 0 : session_.get_committed_sequence() + 1);
}

void CommitQueue::parse_in_background(const BatchKey& key) {
  PROBE("coordinator.batch_parsed_in_background");
  is_start_pending_ = true;
  Batch& batch = batches_.at(key);
  batch.parsed_change_set = std::make_shared<Result<proto::ChangeSet>>();
  session_.leader.get_runtime().run_in_background(
      [result = batch.parsed_change_set, data = std::exchange(batch.change_set, {})] {
        *result = parse_batch(data);
      },
      lifetime_.guard_callback([this, key] { commit_in_turn(key); }));
}

void CommitQueue::commit_in_turn(const BatchKey& key) {
  PROBE("coordinator.batch_awaits_turn");
  is_start_pending_ = true;
  flow_control_.request_turn(session_, batches_.at(key).size_bytes, [this, key] {
    is_start_pending_ = false;
    start_commit(key);
    commit_ready_batches();
  });
}

void CommitQueue::start_commit(const BatchKey& key) {
  Batch& batch = batches_.at(key);
  Result<proto::ChangeSet> change_set = batch.parsed_change_set
                                            ? std::move(*batch.parsed_change_set)
                                            : parse_batch(std::exchange(batch.change_set, {}));
  if (!change_set) {
    finish_commit(key, tl::unexpected(change_set.error()));
    return;
  }
  const auto on_done = [this, key](const Result<void>& result) {
    finish_commit(key, result);
    commit_ready_batches();
  };
  if (const auto result =
          committer_.commit_batch(*std::move(change_set), batch.size_bytes, on_done)) {
    finish_commit(key, *result);
  }
}

void CommitQueue::finish_commit(const BatchKey& key, const Result<void>& result) {
  if (!result) {
    PROBE("coordinator.batch_rejected");
    spdlog::warn("rejected batch: session_id={} first_sequence={}: {}", session_.get_session_id(),
                 key.first, result.error().message);
  }
  answer_batch(key, make_reply(result));
  on_batch_finished_(result.has_value());
}

void CommitQueue::answer_batch(BatchKey key, proto::Message reply) {
  Batch& batch = batches_.at(key);
  queued_bytes_ -= batch.size_bytes;
  send_reply_after_commit(session_.leader, std::move(batch.requesters), std::move(reply));
  batches_.erase(key);
}

proto::Message CommitQueue::make_decoding_reply(const std::string& error) const {
  proto::Message reply = make_reply({});
  reply.mutable_commit_reply()->set_decoding_error(error);
  return reply;
}

proto::Message CommitQueue::make_reply(const Result<void>& result) const {
  proto::Message reply;
  reply.mutable_commit_reply()->set_committed_sequence(session_.get_committed_sequence());
  if (!result) {
    reply.mutable_commit_reply()->set_rejection(result.error().message);
  }
  return reply;
}

}  // namespace epochfs::server
