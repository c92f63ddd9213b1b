#pragma once

#include <cstdint>
#include <map>

#include "base/lifetime.h"
#include "runtime/timer.h"
#include "server/coordinator/batch_committer.h"
#include "server/coordinator/commit_queue.h"
#include "server/coordinator/idle_revoker.h"
#include "server/coordinator/recall_tracker.h"
#include "server/coordinator/request_relay.h"
#include "server/coordinator/session_context.h"
#include "server/requester.h"

namespace epochfs::server {

// A session in phase ACTIVE: its lease timer, commits, relayed requests and notifications.
// Destroying it abandons the batch under validation and the relayed requests.
class ActiveSession {
 public:
  // Starts a full session timeout. `on_expired` may destroy this object.
  ActiveSession(SessionContext& session, Outbox& outbox, RecallTracker& recalls, Task on_expired);

  // Postpones the first session timeout, because the client must find this leader first.
  void extend_first_timeout();
  void renew_lease(const proto::RenewSessionRequest& request, const Requester& requester);
  void handle_commit_request(proto::CommitRequest request, const Requester& requester) {
    commit_queue_.handle_request(std::move(request), requester);
  }
  void handle_shard_request(proto::ShardRequest request, const Requester& requester) {
    relay_.handle_request(std::move(request), requester);
  }
  void forward_notification(const proto::ShardNotification& notification);
  // Ignores the request, and leaves it to answer_all_requests. Returns false if too many wait, and
  // then closes the connection.
  bool answer_after_deactivation(const Requester& requester);
  [[nodiscard]] const Requester& get_latest_renewer() const { return latest_renewer_; }
  // Answers every waiting request with the session's state. Only destruction may follow.
  void answer_all_requests();

 private:
  void restart_lease_timer(int elapsed_step_count = 0);
  void handle_finished_batch(bool is_committed);
  [[nodiscard]] TimePoint get_time() const { return session_.leader.get_runtime().get_time(); }

  SessionContext& session_;
  const Outbox& outbox_;
  RecallTracker& recalls_;
  Task on_expired_;
  BatchCommitter committer_;
  CommitQueue commit_queue_;
  RequestRelay relay_;
  IdleRevoker idle_revoker_{session_};
  Duration round_trip_{};             // As of the latest renewal.
  bool is_client_uploading_ = false;  // The same.
  bool has_committed_since_renewal_ = false;
  uint64_t renewal_count_ = 0;
  Timer lease_timer_;
  Requester latest_renewer_;
  // The latest notifications that found no connection. A space recall has generation 0.
  std::map<RecallTracker::RecallId, proto::Message> undelivered_notifications_;
  // A recall made no progress for a lease period, so the current lease is the last.
  bool is_renewal_refused_ = false;
  std::map<uint64_t, RequesterGroup> refused_renewers_;  // By request_id.
  Lifetime lifetime_;
};

}  // namespace epochfs::server
