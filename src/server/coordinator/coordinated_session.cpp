#include "server/coordinator/coordinated_session.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "model/cluster_map.h"
#include "model/restore_plan.h"
#include "server/coordinator/flow_control.h"

namespace epochfs::server {

CoordinatedSession::CoordinatedSession(SessionContext session, Task on_freed)
    : session_(std::move(session)),
      on_freed_(std::move(on_freed)),
      outbox_(session_,
              [this] {
                if (cleanup_ != nullptr) {
                  update_unapplied_parts();
                  cleanup_->end_session_on_drained_shards();
                }
              }),
      recalls_(session_.get_lease_duration(), session_.leader.get_runtime().get_time()) {
  // No client of the backup is admitted, and its edge logs belong to the original cluster.
  if (proto::SessionRecord& record = session_.record;
      record.cluster_id() != get_cluster_id(session_.leader.get_cluster_map()) &&
      (record.state().phase() != proto::SESSION_PHASE_ENDED || record.keeps_edge_logs())) {
    PROBE("coordinator.session_of_backup_ended");
    record.mutable_state()->set_phase(proto::SESSION_PHASE_ENDED);
    record.mutable_state()->set_is_evicted(true);
    record.set_keeps_edge_logs(false);
    session_.store_record();
  }
  start_phase();
}

void CoordinatedSession::handle_message(proto::Message message, const Requester& requester) {
  if (outbox_.is_resuming() && (message.has_commit_request() || message.has_shard_request())) {
    PROBE("coordinator.request_awaits_outbox");
    outbox_.run_after_resumption([this, message = std::move(message), requester]() mutable {
      handle_message(std::move(message), requester);
    });
    return;
  }
  if (message.has_renew_session() || message.has_close_session()) {
    has_client_request_ = true;
    session_.record.set_is_discard_final(cleanup_ != nullptr);
  }
  proto::Message reply;
  if (message.has_close_session()) {
    close_session(message.close_session());
  } else if (recovery_ != nullptr && message.has_renew_session()) {
    reply.mutable_session_state()->set_needs_epochs(
        recovery_->handle_renewal(message.renew_session()));
  } else if (active_ != nullptr) {
    switch (message.body_case()) {
      case proto::Message::kRenewSession:
        active_->renew_lease(message.renew_session(), requester);
        return;
      case proto::Message::kCommitRequest:
        active_->handle_commit_request(std::move(*message.mutable_commit_request()), requester);
        return;
      case proto::Message::kCreditRequest:
        session_.flow_control.credits.handle_request(message.credit_request(), requester);
        return;
      case proto::Message::kCreditReceipt:
        session_.flow_control.credits.handle_receipt(message.credit_receipt());
        return;
      case proto::Message::kShardRequest:
        active_->handle_shard_request(std::move(*message.mutable_shard_request()), requester);
        return;
      case proto::Message::kSetEdgeAttachment:
        send_reply_after_commit(session_.leader, requester,
                                set_edge_attachment(message.set_edge_attachment()));
        return;
      default:
        break;
    }
  }
  reply.mutable_session_state()->MergeFrom(session_.record.state());
  send_reply_after_commit(session_.leader, requester, std::move(reply));
}

proto::NotifyReply CoordinatedSession::handle_notification(
    const proto::ShardNotification& notification) {
  proto::NotifyReply reply;
  reply.set_is_session_expired(active_ == nullptr);
  if (active_ != nullptr) {
    active_->forward_notification(notification);
  } else if (cleanup_ != nullptr) {
    reply.set_is_session_ended(!outbox_.has_parts(notification.shard_id()));
  } else if (notification.has_recall()) {
    recovery_->handle_recall({notification.shard_id(), notification.recall().generation()});
  }
  return reply;
}

void CoordinatedSession::close_session(const proto::CloseSessionRequest& request) {
  const bool is_committed = request.has_last_returned_sequence() &&
                            request.last_returned_sequence() <= session_.get_committed_sequence();
  if (is_committed && cleanup_ == nullptr) {
    change_phase(proto::SESSION_PHASE_ENDED);
  } else if (active_ != nullptr) {
    deactivate_session();
  } else if (recovery_ != nullptr && !request.epochs().empty()) {
    recovery_->add_client_epochs(request.epochs());
  }
}

Result<void> CoordinatedSession::evict_session() {
  if (active_ != nullptr) {
    return make_error(std::errc::device_or_resource_busy,
                      "session_id={} is active: its client may still hold a valid lease",
                      session_.get_session_id());
  }
  if (recovery_ == nullptr) {
    return {};
  }
  if (!recovery_->is_blocked()) {
    return make_error(std::errc::operation_in_progress,
                      "session_id={} is being recovered from its edges", session_.get_session_id());
  }
  PROBE("coordinator.session_evicted");
  spdlog::warn("evicted session_id={} of client={:?} at committed_sequence={}",
               session_.get_session_id(), session_.record.client_name(),
               session_.get_committed_sequence());
  end_session_keeping_logs();
  return {};
}

void CoordinatedSession::finish_recovery(const Result<void>& result) {
  if (result) {
    change_phase(proto::SESSION_PHASE_ENDED);
    return;
  }
  PROBE("coordinator.recovered_epoch_rejected");
  spdlog::error(
      "rejected the epoch after sequence={} of session_id={}; the edges keep it and its "
      "successors for `epochfs admin export`: {}",
      session_.get_committed_sequence(), session_.get_session_id(), result.error().message);
  session_.record.mutable_state()->set_has_rejected_epoch(true);
  end_session_keeping_logs();
}

void CoordinatedSession::end_session_keeping_logs() {
  session_.record.mutable_state()->set_is_evicted(true);
  session_.record.set_keeps_edge_logs(true);
  change_phase(proto::SESSION_PHASE_ENDED);
}

void CoordinatedSession::release_edge_logs() {
  session_.record.set_keeps_edge_logs(false);
  session_.record.set_is_discard_final(true);
  session_.store_record();
  free_session_if_unused();
}

void CoordinatedSession::free_session_if_unused() {
  if (cleanup_ != nullptr && cleanup_->is_finished() && !session_.record.keeps_edge_logs()) {
    std::exchange(on_freed_, nullptr)();
  }
}

proto::Message CoordinatedSession::set_edge_attachment(
    const proto::SetEdgeAttachmentRequest& request) {
  proto::SessionRecord& record = session_.record;
  if (request.change_number() <= record.attachment_change_number()) {
    return make_state_reply(record.state());
  }
  if (request.is_attached()) {
    const proto::ClusterMap& map = session_.leader.get_cluster_map();
    std::vector<std::string> addresses = list_edge_addresses(map, record.site_name());
    std::erase_if(addresses, [&](const std::string& address) {
      return std::ranges::count(request.edge_addresses(), address) == 0;
    });
    if (addresses.empty() || addresses.size() < count_edge_replicas(map, record.site_name()) ||
        !std::ranges::equal(request.edge_addresses(), addresses)) {
      PROBE("coordinator.stale_edges_refused");
      proto::Message reply;
      *reply.mutable_cluster_map() = map;
      return reply;
    }
    *record.mutable_edge_addresses() = request.edge_addresses();
    *record.mutable_edge_credential_ids() = request.edge_credential_ids();
    record.mutable_edge_credential_ids()->Resize(record.edge_addresses_size(), 0);
    *record.mutable_edge_disk_ids() = request.edge_disk_ids();
    record.mutable_edge_disk_ids()->Resize(record.edge_addresses_size(), 0);
  }
  record.set_attachment_change_number(request.change_number());
  record.set_is_attached(request.is_attached());
  session_.store_record();
  return make_state_reply(record.state());
}

void CoordinatedSession::expire_session() {
  PROBE("coordinator.session_expired");
  spdlog::info("session_id={} of client={:?} expired at committed_sequence={}",
               session_.get_session_id(), session_.record.client_name(),
               session_.get_committed_sequence());
  session_.record.set_has_expired(true);
  deactivate_session();
}

void CoordinatedSession::deactivate_session() {
  change_phase(session_.record.is_attached() ? proto::SESSION_PHASE_RECOVERING
                                             : proto::SESSION_PHASE_ENDED);
}

void CoordinatedSession::change_phase(proto::SessionPhase phase) {
  proto::SessionState& state = *session_.record.mutable_state();
  state.set_phase(phase);
  if (phase == proto::SESSION_PHASE_RECOVERING) {
    state.set_expiry_sequence(state.committed_sequence());
  } else {
    session_.record.set_is_discard_final(has_client_request_);
    update_unapplied_parts();
  }
  session_.store_record();
  if (active_ != nullptr) {
    active_->answer_all_requests();
  }
  active_.reset();
  recovery_.reset();
  outbox_.discard_staged_chunks();
  start_phase();
}

void CoordinatedSession::update_unapplied_parts() {
  session_.record.mutable_state()->set_has_unapplied_parts(!outbox_.is_empty());
}

void CoordinatedSession::start_phase() {
  switch (session_.record.state().phase()) {
    case proto::SESSION_PHASE_ACTIVE:
      active_ = std::make_unique<ActiveSession>(session_, outbox_, recalls_,
                                                [this] { expire_session(); });
      break;
    case proto::SESSION_PHASE_RECOVERING:
      recovery_ = std::make_unique<EdgeRecovery>(
          session_, outbox_, recalls_, std::bind_front(&CoordinatedSession::finish_recovery, this));
      break;
    default:
      update_unapplied_parts();
      cleanup_ =
          std::make_unique<SessionCleanup>(session_, outbox_, [this] { free_session_if_unused(); });
      break;
  }
}

}  // namespace epochfs::server
