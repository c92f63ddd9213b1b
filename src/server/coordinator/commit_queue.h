#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <utility>

#include "server/coordinator/batch_committer.h"
#include "server/coordinator/session_context.h"
#include "server/requester.h"

namespace epochfs {

// Puts the CommitRequests of an active session in order, commits them and answers them. The
// successors of a rejected batch wait until the client replaces it or the session ends.
class CommitQueue {
 public:
  // `on_batch_finished` runs between batches, with whether the watermark advanced.
  CommitQueue(SessionContext& session, BatchCommitter& committer,
              std::function<void(bool is_committed)> on_batch_finished)
      : session_(session),
        committer_(committer),
        on_batch_finished_(std::move(on_batch_finished)) {}

  void handle_request(const proto::CommitRequest& request, const Requester& requester);
  // Sends `reply` for every batch in the queue, which must not be used afterwards.
  void answer_all_requests(const proto::Message& reply);

 private:
  struct Batch {
    proto::ChangeSet change_set;  // Moved out when its commit starts.
    uint64_t size_bytes = 0;
    RequesterGroup requesters;
  };
  using BatchKey = std::pair<Sequence, uint64_t>;  // first_sequence and request_id.

  [[nodiscard]] bool is_ready(Sequence first_sequence) const;
  [[nodiscard]] bool has_ready_batch() const;
  void commit_ready_batches();
  void finish_commit(const BatchKey& key, const Result<void>& result);
  void answer_batch(BatchKey key, const Result<void>& result);
  [[nodiscard]] proto::Message make_reply(const Result<void>& result) const;

  SessionContext& session_;
  BatchCommitter& committer_;
  std::function<void(bool)> on_batch_finished_;
  std::map<BatchKey, Batch> batches_;
  uint64_t queued_bytes_ = 0;
};

}  // namespace epochfs
