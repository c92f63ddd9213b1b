#include "server/coordinator/session_cleanup.h"

#include <utility>

namespace epochfs::server {

SessionCleanup::SessionCleanup(SessionContext& session, const Outbox& outbox, Task on_finished)
    : session_(session), outbox_(outbox), on_finished_(std::move(on_finished)) {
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
    request.mutable_end_session()->set_has_expired(session_.record.has_expired());
    call = session_.leader.call_shard(shard_id, std::move(request),
                                      [this, shard_id = shard_id](const proto::PeerReply&) {
                                        remaining_shards_.erase(shard_id);
                                        if (remaining_shards_.empty()) {
                                          std::exchange(on_finished_, nullptr)();
                                        }
                                      });
  }
}

}  // namespace epochfs::server
