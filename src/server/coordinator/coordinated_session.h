#pragma once

#include <memory>

#include "server/coordinator/active_session.h"
#include "server/coordinator/edge_recovery.h"
#include "server/coordinator/outbox.h"
#include "server/coordinator/recall_tracker.h"
#include "server/coordinator/session_cleanup.h"
#include "server/coordinator/session_context.h"
#include "server/requester.h"

namespace epochfs::server {

// Takes one session through its phases, starting with the phase of its record.
class CoordinatedSession {
 public:
  // `on_freed` runs once the session holds nothing on any shard and its edge logs are not needed.
  // It may destroy this object.
  CoordinatedSession(SessionContext session, Task on_freed);

  [[nodiscard]] const proto::SessionRecord& get_record() const { return session_.record; }
  [[nodiscard]] const Outbox& get_outbox() const { return outbox_; }
  // Requires phase ACTIVE.
  [[nodiscard]] ActiveSession& get_active_session() { return *active_; }

  // Call it at once if an earlier leader opened the session.
  void extend_first_timeout() {
    has_client_request_ = false;
    if (active_ != nullptr) {
      active_->extend_first_timeout();
    }
  }
  // `message` is a request that names this session, from its owner.
  void handle_message(proto::Message message, const Requester& requester);
  [[nodiscard]] proto::NotifyReply handle_notification(
      const proto::ShardNotification& notification);
  // See EvictionRequest. Both are idempotent. The latter may destroy this object.
  Result<void> evict_session();
  void release_edge_logs();

 private:
  // Ends an active session, after it has recovered the epochs on its edges.
  void expire_session();
  void close_session(const proto::CloseSessionRequest& request);
  // Starts the recovery of an attached session, and ends a detached one.
  void deactivate_session();
  void finish_recovery(const Result<void>& result);
  void end_session_keeping_logs();
  void free_session_if_unused();
  // Returns the reply.
  proto::Message set_edge_attachment(const proto::SetEdgeAttachmentRequest& request);
  void change_phase(proto::SessionPhase phase);
  void update_unapplied_parts();
  void start_phase();

  SessionContext session_;
  Task on_freed_;
  Outbox outbox_;
  RecallTracker recalls_;
  bool has_client_request_ = true;  // In this term.
  // Exactly one of these exists.
  std::unique_ptr<ActiveSession> active_;
  std::unique_ptr<EdgeRecovery> recovery_;
  std::unique_ptr<SessionCleanup> cleanup_;
};

}  // namespace epochfs::server
