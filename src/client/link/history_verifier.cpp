#include "client/link/history_verifier.h"

#include <utility>

namespace epochfs::client {

void HistoryVerifier::add_session(SessionId session_id, const ShardLink& link,
                                  const proto::ClusterMap& cluster_map) {
  if (const std::optional<proto::HistoryPosition>& position = link.get_history_position()) {
    unverified_sessions_.push_back(
        {.session_id = session_id,
         .position = *position,
         .link_options = make_link_options(cluster_map, get_shard_id(session_id))});
  }
}

void HistoryVerifier::verify_sessions() {
  for (const EndedSession& session : std::exchange(unverified_sessions_, {})) {
    const auto link = links_.emplace(links_.end(), runtime_, session.link_options);
    link->check_history(on_history_lost_, session.position);
    proto::Message request;
    request.mutable_query_session()->set_session_id(session.session_id);
    link->send_request(std::move(request), Channel::kControl,
                       [this, link](const proto::Message&) { links_.erase(link); });
  }
}

}  // namespace epochfs::client
