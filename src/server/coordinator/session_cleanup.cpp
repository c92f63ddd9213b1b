#include "server/coordinator/session_cleanup.h"

#include <utility>

#include "base/probe.h"
#include "server/coordinator/session_edges.h"

namespace epochfs {
namespace {

// An edge that is unreachable for longer keeps the session's log.
constexpr Duration kDiscardTimeout = std::chrono::hours(1);

}  // namespace

SessionCleanup::SessionCleanup(SessionContext& session, const Outbox& outbox, Task on_finished)
    : session_(session),
      outbox_(outbox),
      on_finished_(std::move(on_finished)),
      discard_timer_(session.leader.get_runtime()) {
  for (int shard_id = 0; shard_id < session.leader.get_cluster_map().shards_size(); ++shard_id) {
    remaining_shards_.emplace(shard_id, nullptr);
  }
  end_session_on_drained_shards();
}

// The shard forgets its watermark, so a part must be out of the outbox and can never be repeated.
void SessionCleanup::end_session_on_drained_shards() {
  for (auto& [shard_id, call] : remaining_shards_) {
    if (call != nullptr || outbox_.has_parts(shard_id)) {
      continue;
    }
    proto::PeerRequest request;
    request.mutable_end_session()->set_session_id(session_.get_session_id());
    call = session_.leader.call_shard(shard_id, std::move(request),
                                      [this, shard_id = shard_id](const proto::PeerReply&) {
                                        remaining_shards_.erase(shard_id);
                                        if (remaining_shards_.empty()) {
                                          discard_edge_logs();
                                        }
                                      });
  }
}

void SessionCleanup::discard_edge_logs() {
  const std::vector<std::string> addresses = list_edge_addresses(session_);
  if (addresses.empty()) {
    finish_cleanup();
    return;
  }
  proto::Message discard;
  discard.mutable_edge_discard()->set_session_id(session_.get_session_id());
  discard.mutable_edge_discard()->set_credential_id(session_.record.credential().credential_id());
  for (size_t index = 0; index < addresses.size(); ++index) {
    EdgeLink& link =
        remaining_edges_.try_emplace(index, session_.leader.get_runtime(), addresses[index])
            .first->second;
    // A discard has no reply. The reply to the request behind it proves its delivery.
    link.send_request({discard, make_edge_recover_request(session_)},
                      [this, index](const proto::EdgeRecoverReply&) {
                        remaining_edges_.erase(index);
                        if (remaining_edges_.empty()) {
                          finish_cleanup();
                        }
                      });
  }
  discard_timer_.start_once(kDiscardTimeout, [this] {
    PROBE("coordinator.edge_discard_abandoned");
    finish_cleanup();
  });
}

void SessionCleanup::finish_cleanup() { std::exchange(on_finished_, nullptr)(); }

}  // namespace epochfs
