#include "server/coordinator/coordinator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/probe.h"
#include "base/serialization.h"
#include "model/cluster_map.h"
#include "model/epoch_encryption.h"
#include "model/limits.h"
#include "model/restore_plan.h"
#include "server/message_record.h"

namespace epochfs::server {
namespace {

constexpr uint64_t kFirstSessionNumberLimit = uint64_t{1} << (kShardIdShift - 1);
constexpr uint64_t kSkippedSessionNumberLimit = kFirstSessionNumberLimit / 8 * 15;
constexpr uint64_t kMaxSkippedCount = uint64_t{1} << 30;
// An outcome is erased once it is old by both measures, so a step of the wall clock erases none of
// a recent session.
constexpr Duration kOutcomeRetention = std::chrono::days(30);
constexpr uint64_t kRetainedOutcomeCount = 4096;
constexpr size_t kMaxErasedOutcomeCount = 4;
constexpr int kMaxReportedSessionCount = 4;
constexpr uint32_t kGroupDenialFormatVersion = 5;

// Edges and other shards may know sessions that this shard does not: those of an earlier file
// system with the same credentials, and those after the copy from which it was restored. Each term
// therefore skips a random count of numbers.
uint64_t skip_session_numbers(uint64_t last_number, uint64_t random_number) {
  if (last_number == 0) {
    return random_number % kFirstSessionNumberLimit;
  }
  return last_number +
         (last_number < kSkippedSessionNumberLimit ? random_number % kMaxSkippedCount : 0);
}

std::optional<SessionId> get_session_id(const proto::Message& message) {
  switch (message.body_case()) {
    case proto::Message::kRenewSession:
      return message.renew_session().session_id();
    case proto::Message::kQuerySession:
      return message.query_session().session_id();
    case proto::Message::kCloseSession:
      return message.close_session().session_id();
    case proto::Message::kSetEdgeAttachment:
      return message.set_edge_attachment().session_id();
    case proto::Message::kCommitRequest:
      return message.commit_request().session_id();
    case proto::Message::kCreditRequest:
      return message.credit_request().session_id();
    case proto::Message::kCreditReceipt:
      return message.credit_receipt().session_id();
    case proto::Message::kShardRequest:
      return message.shard_request().session_id();
    default:
      return std::nullopt;
  }
}

Result<void> check_owner(SessionId session_id, uint64_t owner_credential_id,
                         const proto::Credential& credential) {
  if (credential.credential_id() != owner_credential_id) {
    PROBE("coordinator.foreign_session_refused");
    return make_error(std::errc::operation_not_permitted,
                      "session_id={} does not belong to credential_id={}", session_id,
                      credential.credential_id());
  }
  return {};
}

// `session` is an OpenSessionRequest or a SessionRecord. Only its key tells 0.3.0 from older
// releases.
Result<void> check_release(const auto& session, uint32_t min_format_version) {
  if (std::max(session.max_format_version(), session.epoch_key().empty() ? 2U : 3U) <
      min_format_version) {
    PROBE("coordinator.older_release_refused");
    return make_error(std::errc::protocol_not_supported,
                      "the cluster admits only releases that support format_version={}; install "
                      "the release of the servers on this machine, and mount again",
                      min_format_version);
  }
  return {};
}

}  // namespace

Coordinator::Coordinator(LeaderContext& context, Participant& participant,
                         const FlowControlOptions& flow_control_options)
    : context_(context),
      participant_(participant),
      record_(load_message_record<proto::CoordinatorRecord>(
                  context.get_records(), encode_record_key(RecordPrefix::kCoordinator))
                  .value_or(proto::CoordinatorRecord())),
      revocations_(context, [this] { notify_revoked_sessions(); }),
      edge_discarder_(context, revocations_.get_set()),
      flow_control_(context, flow_control_options),
      deltas_(context, revocations_.get_set()) {
  std::vector<proto::SessionRecord> records;
  scan_message_records<proto::SessionRecord>(context.get_records(), RecordPrefix::kSession,
                                             [&](proto::SessionRecord record) {
                                               records.push_back(std::move(record));
                                               return true;
                                             });
  for (proto::SessionRecord& record : records) {
    if (record.state().lease_duration_ms() == 0) {
      // Format version 1 stored no duration. The session was opened with that of the cluster file.
      record.mutable_state()->set_lease_duration_ms(context.get_cluster_map().lease_duration_ms());
      SessionContext{context, participant,  flow_control_,
                     deltas_, edge_router_, revocations_.get_set(),
                     record}
          .store_record();
    }
    add_session(std::move(record)).extend_first_timeout();
  }
}

void Coordinator::handle_message(proto::Message message, const proto::Credential& credential,
                                 const Requester& requester) {
  if (const Result<void> result = dispatch_message(std::move(message), credential, requester);
      !result) {
    send_reply_after_commit(context_, requester, make_failure_reply(result.error()));
  }
}

proto::NotifyReply Coordinator::handle_notification(const proto::ShardNotification& notification) {
  proto::NotifyReply reply;
  const auto session = sessions_.find(notification.session_id());
  if (session == sessions_.end()) {
    reply.set_is_session_ended(true);
  } else if (std::cmp_less(notification.shard_id(), context_.get_cluster_map().shards_size())) {
    reply = session->second.handle_notification(notification);
  }
  return reply;
}

std::vector<proto::SessionSummary> Coordinator::list_sessions() const {
  std::vector<proto::SessionSummary> summaries;
  for (const auto& [session_id, session] : sessions_) {
    const proto::SessionRecord& record = session.get_record();
    if (record.state().phase() != proto::SESSION_PHASE_ENDED || record.keeps_edge_logs()) {
      proto::SessionSummary& summary = summaries.emplace_back();
      *summary.mutable_state() = record.state();
      summary.set_client_name(record.client_name());
      summary.set_site_name(record.site_name());
      summary.set_is_revoked(is_revoked(record));
    }
  }
  return summaries;
}

void Coordinator::add_session_counts(proto::ShardReport& report) const {
  std::map<std::string_view, uint32_t> counts_by_edge;
  for (const auto& [session_id, session] : sessions_) {
    const proto::SessionRecord& record = session.get_record();
    const bool is_ended = record.state().phase() == proto::SESSION_PHASE_ENDED;
    report.set_session_count(report.session_count() + (is_ended ? 0 : 1));
    if (record.max_format_version() < kLatestFormatVersion &&
        (!is_ended || record.keeps_edge_logs()) &&
        report.older_sessions_size() < kMaxReportedSessionCount) {
      proto::OlderSession& older_session = *report.add_older_sessions();
      older_session.set_session_id(session_id);
      older_session.set_client_name(record.client_name());
    }
    if (is_ended ? record.keeps_edge_logs() : record.is_attached()) {
      for (const std::string& address : record.edge_addresses()) {
        ++counts_by_edge[address];
      }
    }
  }
  for (const auto& [address, session_count] : counts_by_edge) {
    proto::EdgeUsage& usage = *report.add_edges();
    usage.set_address(std::string(address));
    usage.set_session_count(session_count);
  }
}

bool Coordinator::has_parts_of_snapshot(uint64_t snapshot_number) const {
  return std::ranges::any_of(sessions_, [&](const auto& session) {
    return session.second.get_outbox().has_parts_of_snapshot(snapshot_number);
  });
}

void Coordinator::handle_map_change() {
  edge_discarder_.resume_discards();
  revocations_.handle_map_change();
  deltas_.handle_map_change();
}

Result<void> Coordinator::dispatch_message(proto::Message message,
                                           const proto::Credential& credential,
                                           const Requester& requester) {
  const std::optional<SessionId> session_id = get_session_id(message);
  // A revoked credential may still close its sessions, and learn their outcomes.
  if (!session_id) {
    RETURN_IF_ERROR(revocations_.check_credential(credential.credential_id()));
  }
  if (message.has_revocations()) {
    return revocations_.handle_request(message.revocations(), credential, requester);
  }
  if (message.has_open_session()) {
    revocations_.update_client(0, requester);
    return open_session(message.open_session(), credential, requester);
  }
  if (message.has_cluster_status_request()) {
    start_status_query(message.cluster_status_request(), credential, requester);
    return {};
  }
  if (message.has_eviction_request()) {
    return handle_eviction_request(message.eviction_request(), credential, requester);
  }
  if (!session_id) {
    return make_error(std::errc::invalid_argument, "message body={} is not a request to a server",
                      static_cast<int>(message.body_case()));
  }
  const auto session = sessions_.find(*session_id);
  if (session == sessions_.end()) {
    RETURN_IF_ERROR(send_outcome(*session_id, credential, requester));
    if (message.has_renew_session()) {
      finalize_discard(*session_id);
    }
    return {};
  }
  RETURN_IF_ERROR(check_owner(
      *session_id, session->second.get_record().credential().credential_id(), credential));
  // Such a session expires, and its epochs are recovered from the edges.
  if (const proto::SessionRecord& record = session->second.get_record();
      record.state().phase() == proto::SESSION_PHASE_ACTIVE && !message.has_query_session()) {
    RETURN_IF_ERROR(check_release(record, kPreviousFormatVersion));
    if (is_revoked(record) && !message.has_close_session()) {
      PROBE("coordinator.revoked_session_request_held");
      if (message.has_renew_session()) {
        revocations_.update_client(0, requester);
      }
      session->second.get_active_session().answer_after_deactivation(requester);
      return {};
    }
  }
  if (message.has_renew_session()) {
    revocations_.update_client(message.renew_session().revocation_count(), requester);
  }
  session->second.handle_message(std::move(message), requester);
  return {};
}

Result<void> Coordinator::open_session(const proto::OpenSessionRequest& request,
                                       const proto::Credential& credential,
                                       const Requester& requester) {
  if (request.client_name().size() > kMaxNameBytes || request.site_name().size() > kMaxNameBytes) {
    return make_error(std::errc::invalid_argument, "client_name or site_name exceeds {} bytes",
                      kMaxNameBytes);
  }
  if (!request.epoch_key().empty() && request.epoch_key().size() != kEpochKeyBytes) {
    return make_error(std::errc::invalid_argument, "epoch_key has {} bytes instead of {}",
                      request.epoch_key().size(), kEpochKeyBytes);
  }
  // The cluster file's map does not say whether the cluster admits older releases.
  const proto::ClusterMap& map = context_.get_cluster_map();
  RETURN_IF_ERROR(check_release(
      request, map.version() == 0 ? kLatestFormatVersion : get_min_peer_format_version(map)));
  if (!std::exchange(has_opened_session_, true)) {
    record_.set_last_session_number(skip_session_numbers(
        record_.last_session_number(), context_.get_runtime().generate_random_number()));
  }
  record_.set_last_session_number(record_.last_session_number() + 1);
  context_.get_records().put_record(encode_record_key(RecordPrefix::kCoordinator),
                                    serialize_message(record_));
  SessionContext session{context_, participant_, flow_control_,
                         deltas_,  edge_router_, revocations_.get_set()};
  proto::SessionState& state = *session.record.mutable_state();
  state.set_session_id(make_id(context_.get_shard_id(), record_.last_session_number()));
  state.set_phase(proto::SESSION_PHASE_ACTIVE);
  state.set_lease_duration_ms(context_.get_cluster_map().lease_duration_ms());
  *session.record.mutable_credential() = credential;
  session.record.mutable_credential()->set_enforces_group_denials(request.max_format_version() >=
                                                                  kGroupDenialFormatVersion);
  session.record.set_client_name(request.client_name());
  session.record.set_site_name(request.site_name());
  session.record.set_epoch_key(request.epoch_key());
  session.record.set_max_format_version(request.max_format_version());
  session.record.set_cluster_id(get_cluster_id(context_.get_cluster_map()));
  session.store_record();
  proto::Message reply = make_state_reply(state);
  *reply.mutable_session_state()->mutable_credential() = session.record.credential();
  reply.mutable_session_state()->set_server_time_ns(context_.get_runtime().get_wall_time_ns());
  send_reply_after_commit(context_, requester, std::move(reply));
  add_session(std::move(session.record));
  return {};
}

Result<void> Coordinator::send_outcome(SessionId session_id, const proto::Credential& credential,
                                       const Requester& requester) {
  if (get_shard_id(session_id) != context_.get_shard_id()) {
    return make_error(std::errc::invalid_argument, "the home of session_id={} is not shard_id={}",
                      session_id, context_.get_shard_id());
  }
  proto::SessionState state;
  state.set_session_id(session_id);
  if (const auto outcome = load_message_record<proto::OutcomeRecord>(
          context_.get_records(), encode_record_key(RecordPrefix::kOutcome, {session_id}))) {
    RETURN_IF_ERROR(check_owner(session_id, outcome->credential_id(), credential));
    state = outcome->state();
  }
  send_reply_after_commit(context_, requester, make_state_reply(state));
  return {};
}

Result<void> Coordinator::handle_eviction_request(const proto::EvictionRequest& request,
                                                  const proto::Credential& credential,
                                                  const Requester& requester) {
  if (!credential.may_act_as_root()) {
    return make_error(std::errc::operation_not_permitted,
                      "credential name={:?} may not act as root", credential.name());
  }
  const auto element = sessions_.find(request.session_id());
  if (element == sessions_.end()) {
    if (const auto state =
            request.discard() ? finalize_discard(request.session_id()) : std::nullopt) {
      send_reply_after_commit(context_, requester, make_state_reply(*state));
      return {};
    }
    return make_error(std::errc::no_such_file_or_directory,
                      "session_id={} is unknown, or has ended and keeps no epochs",
                      request.session_id());
  }
  CoordinatedSession& session = element->second;
  const proto::SessionRecord& record = session.get_record();
  if (request.evict()) {
    RETURN_IF_ERROR(session.evict_session());
    send_reply_after_commit(context_, requester, make_state_reply(record.state()));
  } else if (!record.keeps_edge_logs()) {
    return make_error(std::errc::invalid_argument, "session_id={} keeps no evicted epochs",
                      request.session_id());
  } else if (request.discard()) {
    send_reply_after_commit(context_, requester, make_state_reply(record.state()));
    session.release_edge_logs();
  } else {
    const uint64_t query_id = ++last_query_id_;
    epoch_queries_.try_emplace(query_id, context_, revocations_.get_set(), edge_router_, record,
                               request.read_after_sequence(), requester,
                               [this, query_id] { epoch_queries_.erase(query_id); });
  }
  return {};
}

void Coordinator::start_status_query(proto::ClusterStatusRequest request,
                                     const proto::Credential& credential,
                                     const Requester& requester) {
  if (request.has_path_query() && !credential.may_act_as_root()) {
    request.mutable_path_query()->clear_names();
    request.mutable_path_query()->clear_scan();
  }
  const auto is_waiter_visible = [this, credential](SessionId waiter_id) {
    const auto session = sessions_.find(waiter_id);
    return credential.may_act_as_root() ||
           (session != sessions_.end() &&
            session->second.get_record().credential().credential_id() ==
                credential.credential_id());
  };
  const uint64_t query_id = ++last_query_id_;
  status_queries_.try_emplace(query_id, context_, request, requester, credential.credential_id(),
                              is_waiter_visible,
                              [this, query_id] { status_queries_.erase(query_id); });
}

bool Coordinator::is_revoked(const proto::SessionRecord& record) const {
  return revocations_.get_set().is_revoked(record.credential().credential_id());
}

// A client uses its leases and locks until it closes its session, or until its lease ends.
void Coordinator::notify_revoked_sessions() {
  for (auto& [session_id, session] : sessions_) {
    const proto::SessionRecord& record = session.get_record();
    if (record.state().phase() == proto::SESSION_PHASE_ACTIVE && is_revoked(record)) {
      revocations_.update_client(0, session.get_active_session().get_latest_renewer());
    }
  }
}

CoordinatedSession& Coordinator::add_session(proto::SessionRecord record) {
  const SessionId session_id = record.state().session_id();
  sessions_.try_emplace(session_id,
                        SessionContext{context_, participant_, flow_control_, deltas_, edge_router_,
                                       revocations_.get_set(), std::move(record)},
                        [this, session_id] { replace_session_with_outcome(session_id); });
  return sessions_.at(session_id);
}

void Coordinator::replace_session_with_outcome(SessionId session_id) {
  const proto::SessionRecord& record = sessions_.at(session_id).get_record();
  proto::OutcomeRecord outcome;
  *outcome.mutable_state() = record.state();
  outcome.set_credential_id(record.credential().credential_id());
  outcome.set_end_time_ns(context_.get_runtime().get_wall_time_ns());
  outcome.set_is_discard_final(record.is_discard_final());
  if (const proto::SessionState& state = record.state();
      !record.is_discard_final() && state.has_expiry_sequence() &&
      state.committed_sequence() > state.expiry_sequence()) {
    spdlog::warn(
        "the edges keep the recovered epochs of session_id={0}, in case these servers are a copy "
        "of "
        "a backup. If they are not, `epochfs admin discard --session {0}` frees that space",
        session_id);
  }
  storage::RecordStore& records = context_.get_records();
  records.put_record(encode_record_key(RecordPrefix::kOutcome, {session_id}),
                     serialize_message(outcome));
  records.erase_record(encode_record_key(RecordPrefix::kSession, {session_id}));
  edge_discarder_.discard_logs(record);
  sessions_.erase(session_id);
  erase_old_outcomes();
}

std::optional<proto::SessionState> Coordinator::finalize_discard(SessionId session_id) {
  const std::string key = encode_record_key(RecordPrefix::kOutcome, {session_id});
  auto outcome = load_message_record<proto::OutcomeRecord>(context_.get_records(), key);
  if (!outcome || outcome->is_discard_final()) {
    return std::nullopt;
  }
  outcome->set_is_discard_final(true);
  context_.get_records().put_record(key, serialize_message(*outcome));
  return outcome->state();
}

void Coordinator::erase_old_outcomes() {
  const int64_t end_time_limit_ns =
      context_.get_runtime().get_wall_time_ns() - kOutcomeRetention.count();
  const SessionId last_session_id = make_id(context_.get_shard_id(), record_.last_session_number());
  std::vector<SessionId> session_ids;
  scan_message_records<proto::OutcomeRecord>(
      context_.get_records(), RecordPrefix::kOutcome, [&](const proto::OutcomeRecord& outcome) {
        const SessionId session_id = outcome.state().session_id();
        if (outcome.end_time_ns() > end_time_limit_ns ||
            session_id + kRetainedOutcomeCount > last_session_id) {
          return false;
        }
        session_ids.push_back(session_id);
        return session_ids.size() < kMaxErasedOutcomeCount;
      });
  for (const SessionId session_id : session_ids) {
    context_.get_records().erase_record(encode_record_key(RecordPrefix::kOutcome, {session_id}));
  }
}

}  // namespace epochfs::server
