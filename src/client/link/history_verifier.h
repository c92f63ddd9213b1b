#pragma once

#include <functional>
#include <list>
#include <string>
#include <vector>

#include "client/link/shard_link.h"

namespace epochfs::client {

// Detects a restore of the servers between two sessions. A session's link covers the time from its
// start, so the last position of each earlier session is checked once, after a later one has
// started.
class HistoryVerifier {
 public:
  HistoryVerifier(Runtime& runtime, std::function<void(const std::string&)> on_history_lost)
      : runtime_(runtime), on_history_lost_(std::move(on_history_lost)) {}

  // `link` belongs to `session_id`, which has ended, and whose home shard is in `cluster_map`.
  void add_session(SessionId session_id, const ShardLink& link,
                   const proto::ClusterMap& cluster_map);
  // Call it when a session has started.
  void verify_sessions();

 private:
  struct EndedSession {
    SessionId session_id = 0;
    proto::HistoryPosition position;
    ShardLinkOptions link_options;
  };

  Runtime& runtime_;
  std::function<void(const std::string&)> on_history_lost_;
  std::vector<EndedSession> unverified_sessions_;
  std::list<ShardLink> links_;
};

}  // namespace epochfs::client
