#include "server/coordinator/active_session.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/probe.h"
#include "model/session_timing.h"
#include "server/coordinator/flow_control.h"

namespace epochfs::server {
namespace {

constexpr size_t kMaxRefusedRenewalCount = 1024;
// A notification beyond this limit is delivered when its shard repeats it.
constexpr size_t kMaxUndeliveredNotificationCount = 1024;
// After an isolation, a client may connect to several former leaders before it reaches this one.
constexpr Duration kLeaderDiscoveryDuration = std::chrono::seconds(2);
// With a long round trip, each of them takes a handshake or its timeout.
constexpr int kLeaderDiscoveryRoundTripCount = 16;
constexpr Duration kMaxDiscoveryRoundTrip = std::chrono::seconds(2);

Duration get_discovery_duration(Duration round_trip) {
  return std::max(kLeaderDiscoveryDuration,
                  kLeaderDiscoveryRoundTripCount * std::min(round_trip, kMaxDiscoveryRoundTrip));
}

// Whether another session waits for the flush that `notification` causes.
bool has_other_waiter(const proto::ShardNotification& notification) {
  const SessionId waiter_id = notification.recall().waiter_session_id();
  return notification.has_space_recall() ||
         (waiter_id != 0 && waiter_id != notification.session_id());
}

}  // namespace

ActiveSession::ActiveSession(SessionContext& session, Outbox& outbox, RecallTracker& recalls,
                             Task on_expired)
    : session_(session),
      outbox_(outbox),
      recalls_(recalls),
      on_expired_(std::move(on_expired)),
      committer_(session, outbox, [this] { relay_.relay_held_requests(); }),
      commit_queue_(session, committer_,
                    std::bind_front(&ActiveSession::handle_finished_batch, this)),
      relay_(session, committer_,
             [this](ShardId shard_id, uint64_t generation) {
               recalls_.record_release({shard_id, generation}, get_time());
               committer_.get_ancestor_check().record_release(shard_id, generation);
               idle_revoker_.record_release({shard_id, generation});
               undelivered_notifications_.erase({shard_id, generation});
             }),
      lease_timer_(session.leader.get_runtime()) {
  restart_lease_timer();
}

void ActiveSession::extend_first_timeout() {
  round_trip_ = std::chrono::milliseconds(session_.record.round_trip_ms());
  lease_timer_.start_once(get_discovery_duration(round_trip_), [this] { restart_lease_timer(); });
}

void ActiveSession::renew_lease(const proto::RenewSessionRequest& request,
                                const Requester& requester) {
  if (!is_renewal_refused_) {
    round_trip_ = std::chrono::milliseconds(request.round_trip_ms());
    if (get_discovery_duration(round_trip_) !=
        get_discovery_duration(std::chrono::milliseconds(session_.record.round_trip_ms()))) {
      session_.record.set_round_trip_ms(request.round_trip_ms());
      session_.store_record();
    }
    is_client_uploading_ = request.is_uploading();
    // The client awaits this reply before its next renewal, however long the shard cannot commit.
    lease_timer_.cancel();
    session_.leader.run_after_commit(lifetime_.guard_callback([this, number = ++renewal_count_] {
      if (number == renewal_count_) {
        restart_lease_timer();
      }
    }));
    recalls_.record_renewal(get_time());
    // An invalidation can wait for a call that waits for the backlog or for a shard.
    const bool has_committed = std::exchange(has_committed_since_renewal_, false);
    recalls_.record_oldest_recall(
        request.oldest_recall(), session_.get_committed_sequence(),
        (!has_committed && (is_client_uploading_ || !outbox_.is_empty())) ||
            relay_.is_awaiting_shard());
    idle_revoker_.record_renewal(request);
    for (const proto::ShardNotification& notification : session_.record.idle_recalls()) {
      *undelivered_notifications_[{notification.shard_id(), notification.recall().generation()}]
           .mutable_shard_notification() = notification;
    }
    proto::Message reply = make_state_reply(session_.record.state());
    reply.mutable_session_state()->set_is_idle(idle_revoker_.is_idle());
    reply.mutable_session_state()->set_standing_credit_bytes(
        session_.flow_control.credits.get_standing_credit_bytes());
    reply.mutable_session_state()->set_delta_secret(
        session_.deltas.get_client_secret(session_.record.credential()));
    reply.mutable_session_state()->set_server_time_ns(
        session_.leader.get_runtime().get_wall_time_ns());
    send_reply_after_commit(session_.leader, requester, std::move(reply));
  } else if (!answer_after_deactivation(requester)) {
    return;
  }
  latest_renewer_ = requester;
  for (auto& [recall_id, message] : std::exchange(undelivered_notifications_, {})) {
    requester.send_notification(std::move(message));
  }
}

bool ActiveSession::answer_after_deactivation(const Requester& requester) {
  if (refused_renewers_.size() >= kMaxRefusedRenewalCount) {
    requester.close_connection();
    return false;
  }
  refused_renewers_[requester.get_request_id()].add_requester(requester);
  return true;
}

void ActiveSession::forward_notification(const proto::ShardNotification& notification) {
  const RecallTracker::RecallId recall_id{notification.shard_id(),
                                          notification.recall().generation()};
  if (notification.has_recall()) {
    committer_.record_recall(notification.shard_id(), notification.recall());
  }
  if (has_other_waiter(notification)) {
    commit_queue_.promote_backlog();
  }
  if (commit_queue_.has_ready_batch() || !outbox_.is_empty() || relay_.is_awaiting_shard()) {
    // The client is not responsible for the time that the servers take.
    recalls_.record_progress(get_time());
  }
  if (notification.has_recall() &&
      recalls_.record_recall(recall_id, get_time(),
                             relay_.has_held_requests() || is_client_uploading_) &&
      !std::exchange(is_renewal_refused_, true)) {
    PROBE("coordinator.renewal_refused");
    spdlog::warn("session_id={} is no longer renewed: its recall on shard_id={} makes no progress",
                 session_.get_session_id(), notification.shard_id());
  }
  if (notification.has_recall() && outbox_.is_empty()) {
    idle_revoker_.handle_recall(notification);
  }
  proto::Message message;
  *message.mutable_shard_notification() = notification;
  if (latest_renewer_.is_connected()) {
    latest_renewer_.send_notification(std::move(message));
  } else if (undelivered_notifications_.size() < kMaxUndeliveredNotificationCount) {
    PROBE("coordinator.notification_deferred");
    undelivered_notifications_[recall_id] = std::move(message);
  }
}

void ActiveSession::answer_all_requests() {
  const proto::Message reply = make_state_reply(session_.record.state());
  commit_queue_.answer_all_requests(reply);
  relay_.answer_all_requests(reply);
  for (auto& [request_id, requesters] : refused_renewers_) {
    send_reply_after_commit(session_.leader, std::move(requesters), reply);
  }
}

// The period passes in steps. A stall of this server, during which no renewal could arrive, then
// uses up one step instead of the whole lease.
void ActiveSession::restart_lease_timer(int elapsed_step_count) {
  constexpr int kStepCount = 4;

  lease_timer_.start_once(
      get_session_timeout(session_.get_lease_duration(), round_trip_) / kStepCount,
      elapsed_step_count + 1 == kStepCount ? on_expired_ : [this, elapsed_step_count] {
        restart_lease_timer(elapsed_step_count + 1);
      });
}

void ActiveSession::handle_finished_batch(bool is_committed) {
  if (is_committed) {
    has_committed_since_renewal_ = true;
    recalls_.record_progress(get_time());
  }
  relay_.relay_held_requests();
}

}  // namespace epochfs::server
