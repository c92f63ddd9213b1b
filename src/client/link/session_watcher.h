#pragma once

#include <memory>
#include <optional>

#include "client/link/shard_link.h"
#include "runtime/timer.h"

namespace epochfs::client {

// Learns how far a predecessor's session was saved. It does not end that session early, because
// only the expiry proves that its client has stopped using the leases.
class SessionWatcher {
 public:
  // The home shard of `session_id` must be in `cluster_map`.
  SessionWatcher(Runtime& runtime, const proto::ClusterMap& cluster_map, SessionId session_id);

  [[nodiscard]] const std::optional<proto::SessionState>& get_outcome() const { return outcome_; }

 private:
  void query_session();

  SessionId session_id_;
  std::unique_ptr<ShardLink> link_;
  std::optional<proto::SessionState> outcome_;
  Timer timer_;
};

}  // namespace epochfs::client
