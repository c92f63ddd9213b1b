#include "client/link/session_watcher.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "client/link/session_opener.h"
#include "proto/message.pb.h"

namespace epochfs::client {

SessionWatcher::SessionWatcher(Runtime& runtime, const proto::ClusterMap& cluster_map,
                               SessionId session_id)
    : session_id_(session_id),
      link_(std::make_unique<ShardLink>(runtime,
                                        make_link_options(cluster_map, get_shard_id(session_id)))),
      timer_(runtime) {
  query_session();
}

void SessionWatcher::query_session() {
  proto::Message request;
  request.mutable_query_session()->set_session_id(session_id_);
  link_->send_request(std::move(request), Channel::kControl, [this](const proto::Message& reply) {
    const proto::SessionState& state = reply.session_state();
    if (state.phase() == proto::SESSION_PHASE_ACTIVE ||
        state.phase() == proto::SESSION_PHASE_RECOVERING) {
      timer_.start_once(std::chrono::seconds(1), [this] { query_session(); });
      return;
    }
    if (state.phase() == proto::SESSION_PHASE_ENDED) {
      spdlog::warn("previous session_id={} did not shut down; it was saved up to sequence={}",
                   session_id_, state.committed_sequence());
      outcome_ = state;
    }
    link_.reset();
  });
}

}  // namespace epochfs::client
