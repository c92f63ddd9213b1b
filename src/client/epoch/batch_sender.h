#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "client/link/shard_link.h"
#include "client/session_context.h"

namespace epochfs::client {

// Sends batches to the coordinator: at once within the session's standing credit, and otherwise
// after the coordinator has issued a credit for the batch.
class BatchSender {
 public:
  explicit BatchSender(SessionContext& context) : context_(context) {}

  // `on_reply` receives the answer to the CommitRequest. It may destroy this object.
  void send_batch(Sequence first_sequence, proto::CommitRequest request, uint64_t omitted_bytes,
                  ShardLink::ReplyHandler on_reply);
  // Drops the handler of the batch, if it has one. The coordinator may still commit it.
  void abandon_batch(Sequence first_sequence);

 private:
  struct Batch {
    proto::CommitRequest request;  // Moved out when it is sent.
    ShardLink::ReplyHandler on_reply;
    uint64_t request_id = 0;  // Of the request for its credit, then of that for its commit.
    uint64_t standing_bytes = 0;
    TimePoint request_time;
  };

  void request_credit(Sequence first_sequence, uint64_t size_bytes, uint64_t omitted_bytes,
                      Batch& batch);
  void send_receipt(Sequence first_sequence);
  void request_commit(Sequence first_sequence, Batch& batch);
  void record_reply(const Batch& batch);

  SessionContext& context_;
  std::map<Sequence, Batch> batches_;  // By first sequence.
  uint64_t used_standing_bytes_ = 0;
  Duration min_round_trip_{};  // 0 before the first reply.
};

}  // namespace epochfs::client
