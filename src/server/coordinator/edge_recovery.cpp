#include "server/coordinator/edge_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "model/epoch_encryption.h"
#include "server/coordinator/flow_control.h"
#include "server/history_records.h"

namespace epochfs::server {
namespace {

// Revoking a lease can invalidate unsaved epochs, so reachable edges get this long to answer.
constexpr Duration kUnreachableTimeout = std::chrono::seconds(2);
constexpr Duration kReconnectInterval = std::chrono::seconds(5);
constexpr Duration kClientPollInterval = std::chrono::milliseconds(500);
// After a cut, a client needs a few attempts to find the leader, even if its lease is shorter.
constexpr Duration kMinClientTimeout = std::chrono::seconds(10);
// A client that renews may take this many times as long for one upload.
constexpr int kUploadTimeoutFactor = 8;

}  // namespace

EdgeRecovery::EdgeRecovery(SessionContext& session, Outbox& outbox, RecallTracker& recalls,
                           FinishHandler on_finished)
    : session_(session),
      outbox_(outbox),
      recalls_(recalls),
      on_finished_(std::move(on_finished)),
      committer_(session, outbox, [this] { revoke_all_recalled_leases(); }),
      epochs_(session.get_committed_sequence()),
      unreachable_timer_(session.leader.get_runtime()) {
  edges_.resize(session.record.edge_addresses_size());
  for (size_t index = 0; index < edges_.size(); ++index) {
    edges_[index].link = make_link(index);
  }
  reconnect_timer_.start_periodic(kReconnectInterval, [this] { repeat_inconclusive_requests(); });
  // A leader that has lost its term unknowingly must not fence a session that its successor renews.
  continue_after_commit();
}

void EdgeRecovery::handle_recall(const RecallTracker::RecallId& recall_id) {
  recalls_.record_recall(recall_id, session_.leader.get_runtime().get_time());
  if (are_edges_unreachable_ || committer_.is_stalled()) {
    revoke_recalled_leases(recall_id);
  }
}

bool EdgeRecovery::handle_renewal(const proto::RenewSessionRequest& request) {
  // Absent for a client that supplies nothing.
  client_sequence_ = request.last_returned_sequence();
  renewal_time_ = session_.leader.get_runtime().get_time();
  const Sequence committed_sequence = session_.get_committed_sequence();
  return has_lacked_epochs_ && !is_credential_revoked() &&
         request.last_returned_sequence() > committed_sequence &&
         supplied_sequence_ <= committed_sequence &&
         (epochs_.is_empty() || !has_quorum(/*must_be_exhausted=*/false));
}

// The session still holds its edge-backed leases and its grants, and the epochs are validated like
// those from an edge.
void EdgeRecovery::add_client_epochs(
    const google::protobuf::RepeatedPtrField<proto::EdgeEpoch>& epochs) {
  const Sequence committed_sequence = session_.get_committed_sequence();
  if (is_credential_revoked() || committer_.is_validating() ||
      supplied_sequence_ > committed_sequence ||
      epochs.begin()->first_sequence() != committed_sequence + 1) {
    return;
  }
  PROBE("coordinator.epochs_supplied_by_client");
  epochs_ = RecoveredEpochs(committed_sequence);
  for (const proto::EdgeEpoch& epoch : epochs) {
    if (epoch.last_sequence() >= epoch.first_sequence()) {
      epochs_.add_epoch(epoch);
    }
  }
  supplied_sequence_ = epochs_.get_end_sequence();
  continue_recovery();
}

bool EdgeRecovery::is_credential_revoked() const {
  return session_.revocations.is_revoked(session_.record.credential().credential_id());
}

bool EdgeRecovery::is_client_expected() const {
  const TimePoint now = session_.leader.get_runtime().get_time();
  const TimePoint start_time = wait_start_time_.value_or(now);
  const Duration timeout = std::max(session_.get_lease_duration(), kMinClientTimeout);
  const Sequence committed_sequence = session_.get_committed_sequence();
  if (is_credential_revoked() || !session_.record.has_expired()) {
    return false;
  }
  if (client_sequence_) {
    return *client_sequence_ > committed_sequence &&
           now < std::max(start_time, renewal_time_) + timeout &&
           now < start_time + (timeout * kUploadTimeoutFactor);
  }
  return now < start_time + timeout &&
         std::ranges::any_of(
             edges_, [=](const Edge& edge) { return edge.writer_sequence > committed_sequence; });
}

bool EdgeRecovery::is_majority_answering() const {
  const TimePoint now = session_.leader.get_runtime().get_time();
  const size_t count = std::ranges::count_if(edges_, [now](const Edge& edge) {
    return edge.answer && now - edge.reply_time < kUnreachableTimeout;
  });
  return 2 * count >= edges_.size();
}

void EdgeRecovery::wait_for_client() {
  PROBE("coordinator.recovery_awaits_client");
  has_lacked_epochs_ = true;
  wait_start_time_ = wait_start_time_.value_or(session_.leader.get_runtime().get_time());
  start_unreachable_timer();
  if (client_timer_.is_pending()) {
    return;
  }
  client_timer_.start_once(kClientPollInterval, [this] {
    // The client's silence proves nothing while its office is cut off.
    if (wait_start_time_ && !is_majority_answering()) {
      PROBE("coordinator.client_timeout_restarted");
      wait_start_time_ = session_.leader.get_runtime().get_time();
    }
    for (size_t index = 0; index < edges_.size(); ++index) {
      if (!edges_[index].link->is_waiting()) {
        send_request(index);
      }
    }
    continue_recovery();
  });
}

bool EdgeRecovery::is_blocked() const {
  if (committer_.is_stalled()) {
    return true;
  }
  return are_edges_unreachable_ && std::ranges::all_of(edges_, [](const Edge& edge) {
           return !edge.link->is_waiting() || edge.link->is_unreachable();
         });
}

std::unique_ptr<EdgeLink> EdgeRecovery::make_link(size_t edge_index) const {
  return std::make_unique<EdgeLink>(session_.leader.get_runtime(), session_.revocations,
                                    session_.record.edge_addresses(static_cast<int>(edge_index)),
                                    &session_.edge_router, &session_.flow_control.edge_transfers);
}

void EdgeRecovery::send_request(size_t edge_index) {
  const Sequence after_sequence = session_.get_committed_sequence();
  edges_[edge_index].link->send_request(
      {make_edge_recover_request(session_.get_session_id(),
                                 session_.record.credential().credential_id(), after_sequence)},
      std::bind_front(&EdgeRecovery::handle_reply, this, edge_index, after_sequence));
}

void EdgeRecovery::repeat_inconclusive_requests() {
  EdgeQuorumCounter counter(session_.record, session_.revocations);
  for (size_t index = 0; are_edges_unreachable_ && index < edges_.size(); ++index) {
    Edge& edge = edges_[index];
    if (edge.answer && !counter.add_answer(index, *edge.answer) && !edge.link->is_waiting()) {
      spdlog::warn(
          "recovery of session_id={} reached a duplicate, emptied or unexpected edge with "
          "credential_id={} "
          "at address={}",
          session_.get_session_id(), edge.answer->credential_id,
          session_.record.edge_addresses(static_cast<int>(index)));
      edge.link = make_link(index);
      send_request(index);
    } else if (edge.answer && !edge.answer->is_complete && !edge.link->is_waiting()) {
      send_request(index);
    }
  }
  continue_recovery();  // A revocation may have completed the quorum.
}

void EdgeRecovery::request_epochs() {
  for (size_t index = 0; index < edges_.size(); ++index) {
    Edge& edge = edges_[index];
    // Before the quorum, the epochs that an edge has returned are still in `epochs_`.
    if (!edge.is_exhausted && !edge.link->is_waiting() && epochs_.is_empty()) {
      send_request(index);
    }
  }
  start_unreachable_timer();
}

void EdgeRecovery::start_unreachable_timer() {
  if (!are_edges_unreachable_ && !unreachable_timer_.is_pending()) {
    unreachable_timer_.start_once(kUnreachableTimeout, [this] {
      PROBE("coordinator.edges_unreachable");
      spdlog::warn("recovery of session_id={} waits for the edges of site={:?}",
                   session_.get_session_id(), session_.record.site_name());
      are_edges_unreachable_ = has_lacked_epochs_ = true;
      revoke_all_recalled_leases();
    });
  }
}

void EdgeRecovery::handle_reply(size_t edge_index, Sequence after_sequence,
                                proto::EdgeRecoverReply reply) {
  Edge& edge = edges_[edge_index];
  edge.answer.emplace(edge.link->get_credential_id(), reply);
  edge.writer_sequence = reply.writer_sequence();
  edge.reply_time = session_.leader.get_runtime().get_time();
  const bool has_foreign_log =
      reply.has_history_position() &&
      !contains_history_position(session_.leader.get_records(), reply.history_position());
  // Such epochs may depend on changes that a restore has undone, like the chmod of an ancestor.
  if (has_foreign_log && !reply.epochs().empty()) {
    PROBE("coordinator.epochs_of_lost_history_ignored");
    spdlog::warn(
        "recovery of session_id={} ignores the log at address={}: its client has used a later "
        "state of this shard",
        session_.get_session_id(), session_.record.edge_addresses(static_cast<int>(edge_index)));
    reply.clear_epochs();
    edge.writer_sequence = 0;
  }
  decrypt_epochs(session_.record.epoch_key(), reply);
  Sequence end_sequence = after_sequence;
  for (proto::EdgeEpoch& epoch : *reply.mutable_epochs()) {
    if (epoch.first_sequence() != end_sequence + 1 || epoch.last_sequence() <= end_sequence) {
      break;
    }
    end_sequence = epoch.last_sequence();
    epochs_.add_epoch(std::move(epoch));
  }
  edge.is_exhausted = end_sequence == after_sequence || end_sequence > epochs_.get_end_sequence();
  continue_recovery();
}

bool EdgeRecovery::has_quorum(bool must_be_exhausted) const {
  EdgeQuorumCounter counter(session_.record, session_.revocations);
  for (size_t index = 0; index < edges_.size(); ++index) {
    if (const Edge& edge = edges_[index];
        edge.answer && (edge.is_exhausted || !must_be_exhausted)) {
      counter.add_answer(index, *edge.answer);
    }
  }
  return counter.has_quorum();
}

void EdgeRecovery::continue_recovery() {
  if (committer_.is_validating() || is_awaiting_commit_) {
    return;
  }
  if (outbox_.is_resuming()) {
    outbox_.run_after_resumption(lifetime_.guard_callback([this] { continue_after_commit(); }));
    return;
  }
  if (epochs_.is_empty() && has_quorum(/*must_be_exhausted=*/true)) {
    if (is_client_expected()) {
      wait_for_client();
    } else {
      finish_recovery({});
    }
    return;
  }
  if (epochs_.is_empty() || (!has_quorum(/*must_be_exhausted=*/false) &&
                             supplied_sequence_ <= session_.get_committed_sequence())) {
    request_epochs();
    return;
  }
  are_edges_unreachable_ = false;
  unreachable_timer_.cancel();
  // A revocation precedes a later validation on the channel to its shard. The home shard's part is
  // validated without a call, so it must wait for the replies.
  if (std::ranges::none_of(revoke_calls_, [&](const auto& call) {
        return call.first.first == session_.leader.get_shard_id();
      })) {
    commit_next_run();
  }
}

void EdgeRecovery::commit_next_run() {
  Result<proto::ChangeSet> run =
      epochs_.fold_next_run(session_.leader.get_participant_queue().get_limits());
  if (!run) {
    finish_recovery(tl::unexpected(run.error()));
    return;
  }
  const uint64_t size_bytes = run->ByteSizeLong();
  if (const auto result = committer_.commit_batch(
          *std::move(run), size_bytes, std::bind_front(&EdgeRecovery::handle_run_result, this))) {
    handle_run_result(*result);
  }
}

void EdgeRecovery::handle_run_result(const Result<void>& result) {
  if (result) {
    PROBE("coordinator.epochs_recovered");
    epochs_.remove_committed_run();
    wait_start_time_.reset();
  } else if (result.error().code != std::errc::resource_unavailable_try_again &&
             !epochs_.shorten_rejected_run()) {
    finish_recovery(epochs_.is_first_epoch_unbacked() ? Result<void>() : result);
    return;
  }
  continue_after_commit();
}

void EdgeRecovery::continue_after_commit() {
  is_awaiting_commit_ = true;
  session_.leader.run_after_commit(lifetime_.guard_callback([this] {
    is_awaiting_commit_ = false;
    continue_recovery();
  }));
}

void EdgeRecovery::finish_recovery(const Result<void>& result) {
  std::exchange(on_finished_, nullptr)(result);
}

void EdgeRecovery::revoke_all_recalled_leases() {
  for (const RecallTracker::RecallId& recall_id : recalls_.list_recalls()) {
    revoke_recalled_leases(recall_id);
  }
}

void EdgeRecovery::revoke_recalled_leases(const RecallTracker::RecallId& recall_id) {
  // The shard repeats the recall, so it is revoked soon after the last part has been applied.
  if (revoke_calls_.contains(recall_id) || outbox_.has_parts(recall_id.first)) {
    return;
  }
  PROBE("coordinator.recall_revoked");
  if (committer_.depends_on_leases(recall_id.first)) {
    committer_.invalidate_checks();
  }
  proto::PeerRequest request;
  request.mutable_revoke()->set_session_id(session_.get_session_id());
  request.mutable_revoke()->set_generation(recall_id.second);
  request.mutable_revoke()->set_follows_applied_parts(true);
  revoke_calls_[recall_id] = session_.leader.call_shard(recall_id.first, std::move(request),
                                                        [this, recall_id](const proto::PeerReply&) {
                                                          revoke_calls_.erase(recall_id);
                                                          continue_recovery();
                                                        });
}

}  // namespace epochfs::server
