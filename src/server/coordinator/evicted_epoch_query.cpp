#include "server/coordinator/evicted_epoch_query.h"

#include <algorithm>
#include <utility>

#include "model/epoch_encryption.h"

namespace epochfs::server {
namespace {

constexpr Duration kReachabilityCheckInterval = std::chrono::seconds(15);

}  // namespace

EvictedEpochQuery::EvictedEpochQuery(ShardContext& context, const RevocationSet& revocations,
                                     EdgeRouter& router, const proto::SessionRecord& session,
                                     Sequence after_sequence, Requester requester, Task on_finished)
    : requester_(std::move(requester)),
      on_finished_(std::move(on_finished)),
      exhausted_edges_(session, revocations),
      timer_(context.get_runtime()) {
  const proto::Message request = make_edge_recover_request(
      session.state().session_id(), session.credential().credential_id(), after_sequence);
  for (const std::string& address : session.edge_addresses()) {
    const size_t edge_index = links_.size();
    EdgeLink& link = links_.emplace_back(context.get_runtime(), revocations, address, &router);
    link.send_request({request}, [this, edge_index, &link,
                                  key = session.epoch_key()](proto::EdgeRecoverReply reply) {
      decrypt_epochs(key, reply);
      handle_reply(edge_index, link.get_credential_id(), std::move(reply));
    });
  }
  timer_.start_periodic(kReachabilityCheckInterval, [this] {
    const auto may_answer = [](const EdgeLink& link) {
      return link.is_waiting() && !link.is_unreachable();
    };
    if (!requester_.is_connected() || std::ranges::none_of(links_, may_answer)) {
      finish_query({});
    }
  });
}

void EvictedEpochQuery::handle_reply(size_t edge_index, uint64_t credential_id,
                                     proto::EdgeRecoverReply reply) {
  if (reply.epochs().empty()) {
    exhausted_edges_.add_answer(edge_index, {credential_id, reply});
  }
  if (!reply.epochs().empty() || exhausted_edges_.has_quorum()) {
    reply.set_is_complete(reply.epochs().empty() && exhausted_edges_.has_majority_of_logs());
    finish_query(std::move(reply));
  }
}

void EvictedEpochQuery::finish_query(proto::EdgeRecoverReply reply) {
  proto::Message message;
  *message.mutable_edge_recover_reply() = std::move(reply);
  requester_.send_reply(std::move(message));
  std::exchange(on_finished_, nullptr)();
}

}  // namespace epochfs::server
