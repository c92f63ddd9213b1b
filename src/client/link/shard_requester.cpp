#include "client/link/shard_requester.h"

#include <algorithm>
#include <utility>

#include "client/link/reply_error.h"

namespace epochfs::client {

SharedOutcome ShardRequester::send_request(proto::ShardRequest request,
                                           const ShardRequestOptions& options,
                                           ReplyHandler on_reply) {
  const Sequence committed_sequence = request_flush_(options.after_sequence);
  request.set_session_id(context_.session_id);
  request.set_shard_id(options.shard_id);
  request.set_after_sequence(std::max(options.after_sequence, committed_sequence));
  proto::Message message;
  *message.mutable_shard_request() = std::move(request);

  auto outcome = std::make_shared<RequestOutcome>();
  context_.link.send_request(
      std::move(message), options.channel,
      [this, outcome, on_reply = std::move(on_reply)](proto::Message reply) {
        outcome->finish();
        if (reply.has_shard_reply()) {
          on_reply(std::move(*reply.mutable_shard_reply()));
        } else {
          outcome->error = get_reply_error(reply);
          on_reply(tl::unexpected(*outcome->error));
        }
        context_.retry_operations();
      },
      options.expected_reply_bytes);
  return outcome;
}

}  // namespace epochfs::client
