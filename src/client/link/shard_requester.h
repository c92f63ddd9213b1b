#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "base/result.h"
#include "client/link/shard_link.h"
#include "client/session_context.h"
#include "client/wait_queue.h"

namespace epochfs::client {

// Lets operations wait for one request, and learn that it failed.
class RequestOutcome {
 public:
  // Wakes the waiters. The caller must retry the operations after it has processed the reply.
  void finish() {
    is_finished_ = true;
    waiters.wake_all_waiters();
  }
  [[nodiscard]] bool is_finished() const { return is_finished_; }

  std::optional<Error> error;
  WaitQueue waiters;

 private:
  bool is_finished_ = false;
};
using SharedOutcome = std::shared_ptr<RequestOutcome>;

struct ShardRequestOptions {
  ShardId shard_id = 0;
  // The shard sees the request after the committed mutations and after this one, which is flushed.
  Sequence after_sequence = 0;
  Channel channel = Channel::kControl;
  uint64_t expected_reply_bytes = 0;
};

// Sends requests to shards, ordered behind the session's mutations.
class ShardRequester {
 public:
  using ReplyHandler = std::function<void(Result<proto::ShardReply>)>;
  // Requests the commit of the mutations up to a sequence, and returns the committed sequence.
  using FlushRequester = std::function<Sequence(Sequence)>;

  ShardRequester(SessionContext& context, FlushRequester request_flush)
      : context_(context), request_flush_(std::move(request_flush)) {}

  // After `on_reply` it completes the returned outcome and retries the waiting operations.
  SharedOutcome send_request(proto::ShardRequest request, const ShardRequestOptions& options,
                             ReplyHandler on_reply);

 private:
  SessionContext& context_;
  FlushRequester request_flush_;
};

}  // namespace epochfs::client
