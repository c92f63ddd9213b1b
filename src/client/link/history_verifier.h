#pragma once

#include <functional>
#include <list>
#include <optional>
#include <string>
#include <utility>

#include "client/link/session_opener.h"
#include "client/link/shard_link.h"
#include "runtime/timer.h"

namespace epochfs::client {

// Detects the restores of the servers that the link of the current session cannot detect.
//
// That link covers the time from the session's start, so the last position of each earlier session
// is checked once, after a later one has started. A home shard that was added after the copy no
// longer answers at all, so the root shard is asked whether it still has the state in which it
// assigned it.
class HistoryVerifier {
 public:
  HistoryVerifier(Runtime& runtime, std::function<void(const std::string&)> on_history_lost)
      : runtime_(runtime), on_history_lost_(std::move(on_history_lost)), timer_(runtime) {}

  // `is_answering` tells whether the session's home shard answers. It is used until end_session.
  void start_session(const OpenedSession& opened, std::function<bool()> is_answering);
  // The home shard of the session is in `cluster_map`.
  void end_session(const ShardLink& link, const proto::ClusterMap& cluster_map);

 private:
  struct Check {
    proto::HistoryPosition position;
    ShardLinkOptions link_options;
  };

  void start_check(const Check& check);

  Runtime& runtime_;
  std::function<void(const std::string&)> on_history_lost_;
  ShardId home_shard_id_ = 0;
  std::optional<Check> previous_session_;
  std::list<ShardLink> links_;
  Timer timer_;
};

}  // namespace epochfs::client
