#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "base/lifetime.h"
#include "runtime/timer.h"
#include "server/coordinator/batch_committer.h"
#include "server/coordinator/delta_service.h"
#include "server/coordinator/session_context.h"
#include "server/requester.h"

namespace epochfs::server {

// Puts the CommitRequests of an active session in order, commits them and answers them. A small
// batch commits at once, and a large one in a turn of the shard's CommitScheduler. The successors
// of a rejected batch wait until the client replaces it or the session ends.
//
// A batch that exceeds the shard's memory is dropped. Once it is the next to commit and fits, its
// connection is closed, which makes the client repeat it. Closing at once could lose a predecessor
// that follows on the connection, in every repetition.
class CommitQueue {
 public:
  // `on_batch_finished` runs between batches, with whether the watermark advanced.
  CommitQueue(SessionContext& session, BatchCommitter& committer,
              std::function<void(bool is_committed)> on_batch_finished);
  CommitQueue(const CommitQueue&) = delete;
  CommitQueue& operator=(const CommitQueue&) = delete;
  ~CommitQueue();

  void handle_request(proto::CommitRequest request, const Requester& requester);
  // Moves the session's backlog ahead of those that nobody waits for.
  void promote_backlog();
  // Whether the next batch has arrived, so that the session waits only for servers.
  [[nodiscard]] bool has_ready_batch() const {
    return has_queued_ready_batch() || (dropped_ && is_ready(dropped_->first_sequence));
  }
  // Sends `reply` for every batch and credit request. The queue must not be used afterwards.
  void answer_all_requests(const proto::Message& reply);

 private:
  struct Batch {
    std::string change_set;  // Moved out when it is parsed.
    std::shared_ptr<Result<proto::ChangeSet>> parsed_change_set;
    Sequence last_sequence = 0;
    uint64_t size_bytes = 0;
    uint64_t record_count = 0;
    std::unique_ptr<BatchDecoder> decoder;  // Set until `change_set` is restored.
    RequesterGroup requesters;
  };
  using BatchKey = std::pair<Sequence, uint64_t>;  // first_sequence and request_id.
  struct DroppedBatches {
    Sequence first_sequence = 0;  // Of the earliest one.
    RequesterGroup requesters;
  };

  [[nodiscard]] bool is_ready(Sequence first_sequence) const;
  [[nodiscard]] bool has_queued_ready_batch() const;
  void drop_batch(Sequence first_sequence, const Requester& requester);
  void request_dropped_batches();
  void finish_decoding(BatchKey key, Result<std::string> change_set);
  void commit_ready_batches();
  void parse_in_background(const BatchKey& key);
  void commit_in_turn(const BatchKey& key);
  void start_commit(const BatchKey& key);
  void finish_commit(const BatchKey& key, const Result<void>& result);
  void answer_batch(BatchKey key, proto::Message reply);
  [[nodiscard]] proto::Message make_decoding_reply(const std::string& error) const;
  [[nodiscard]] proto::Message make_reply(const Result<void>& result) const;

  SessionContext& session_;
  FlowControl& flow_control_;
  BatchCommitter& committer_;
  std::function<void(bool)> on_batch_finished_;
  std::map<BatchKey, Batch> batches_;
  uint64_t queued_bytes_ = 0;
  bool is_start_pending_ = false;  // The next batch is being parsed, or waits for its turn.
  std::optional<DroppedBatches> dropped_;
  Timer repetition_timer_;  // Runs while `dropped_` is set.
  Lifetime lifetime_;
};

}  // namespace epochfs::server
