#pragma once

#include <map>
#include <memory>
#include <optional>

#include "server/coordinator/recall_tracker.h"
#include "server/coordinator/session_context.h"

namespace epochfs::server {

// Answers the recalls of shared leases for a client that has declared itself idle and has then
// stopped renewing its session. The session's record keeps those recalls, and the client stays idle
// until it has answered them too.
class IdleRevoker {
 public:
  explicit IdleRevoker(SessionContext& session) : session_(session) {}

  void record_renewal(const proto::RenewSessionRequest& request);
  // Call it for each repetition of a recall, once the session's parts are applied.
  void handle_recall(const proto::ShardNotification& notification);
  void record_release(const RecallTracker::RecallId& recall_id);
  // See SessionState.is_idle.
  [[nodiscard]] bool is_idle() const {
    return revocation_time_ || !session_.record.idle_recalls().empty();
  }

 private:
  SessionContext& session_;
  std::optional<TimePoint> revocation_time_;  // Set while the client is idle in this term.
  std::map<RecallTracker::RecallId, std::unique_ptr<PeerCall>> calls_;
};

}  // namespace epochfs::server
