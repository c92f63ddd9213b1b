#include "server/coordinator/commit_queue.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace epochfs {
namespace {

constexpr uint64_t kMaxQueuedBytes = 256 * kMiB;
constexpr uint64_t kBatchOverheadBytes = kKiB;

}  // namespace

void CommitQueue::handle_request(const proto::CommitRequest& request, const Requester& requester) {
  Result<proto::ChangeSet> change_set = parse_batch(request.change_set());
  if (!change_set) {
    send_reply_after_commit(session_.leader, requester,
                            make_reply(tl::unexpected(change_set.error())));
    return;
  }
  const BatchKey key{change_set->first_sequence(), requester.get_request_id()};
  if (!batches_.contains(key)) {
    const uint64_t size_bytes = request.change_set().size() + kBatchOverheadBytes;
    const bool unblocks_queue = is_ready(key.first) && !has_ready_batch();
    if (queued_bytes_ + size_bytes > kMaxQueuedBytes && !unblocks_queue) {
      PROBE("coordinator.commit_queue_full");
      requester.close_connection();
      return;
    }
    batches_[key] = {.change_set = std::move(*change_set), .size_bytes = size_bytes};
    queued_bytes_ += size_bytes;
  }
  batches_[key].requesters.add_requester(requester);
  commit_ready_batches();
}

void CommitQueue::answer_all_requests(const proto::Message& reply) {
  for (auto& [key, batch] : batches_) {
    send_reply_after_commit(session_.leader, std::move(batch.requesters), reply);
  }
}

bool CommitQueue::is_ready(Sequence first_sequence) const {
  return first_sequence <= session_.get_committed_sequence() + 1;
}

bool CommitQueue::has_ready_batch() const {
  return !batches_.empty() && is_ready(batches_.begin()->first.first);
}

void CommitQueue::commit_ready_batches() {
  while (!committer_.is_validating() && !batches_.empty()) {
    const BatchKey key = batches_.begin()->first;
    proto::ChangeSet& change_set = batches_.begin()->second.change_set;
    if (change_set.last_sequence() <= session_.get_committed_sequence()) {
      PROBE("coordinator.duplicate_batch");
      answer_batch(key, {});
    } else if (is_ready(key.first)) {
      const auto on_done = [this, key](const Result<void>& result) {
        finish_commit(key, result);
        commit_ready_batches();
      };
      if (const auto result = committer_.commit_batch(std::move(change_set), on_done)) {
        finish_commit(key, *result);
      }
    } else {
      PROBE("coordinator.batch_out_of_order");
      return;
    }
  }
}

void CommitQueue::finish_commit(const BatchKey& key, const Result<void>& result) {
  if (!result) {
    PROBE("coordinator.batch_rejected");
    spdlog::warn("rejected batch: session_id={} first_sequence={}: {}", session_.get_session_id(),
                 key.first, result.error().message);
  }
  answer_batch(key, result);
  on_batch_finished_(result.has_value());
}

void CommitQueue::answer_batch(BatchKey key, const Result<void>& result) {
  Batch& batch = batches_.at(key);
  queued_bytes_ -= batch.size_bytes;
  send_reply_after_commit(session_.leader, std::move(batch.requesters), make_reply(result));
  batches_.erase(key);
}

proto::Message CommitQueue::make_reply(const Result<void>& result) const {
  proto::Message reply;
  reply.mutable_commit_reply()->set_committed_sequence(session_.get_committed_sequence());
  if (!result) {
    reply.mutable_commit_reply()->set_rejection(result.error().message);
  }
  return reply;
}

}  // namespace epochfs
