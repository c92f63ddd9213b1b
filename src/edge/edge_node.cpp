#include "edge/edge_node.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>
#include <map>
#include <optional>
#include <utility>

#include "base/probe.h"
#include "edge/epoch_store.h"
#include "edge/writer_tracker.h"
#include "model/cluster_map.h"
#include "model/limits.h"
#include "proto/message.pb.h"

namespace epochfs::edge {
namespace {

class EdgeService final : public EdgeNode {
 public:
  EdgeService(Runtime& runtime, storage::AppendLog& log, EdgeNodeOptions options)
      : runtime_(runtime),
        on_revocations_(options.on_revocations),
        has_retired_log_(options.has_retired_log),
        store_(log, std::move(options), runtime.generate_random_number()) {
    report_revocations();
    runtime.set_accept_handler(lifetime_.guard_callback(
        [this](std::unique_ptr<Connection> connection) { add_peer(std::move(connection)); }));
  }

  [[nodiscard]] uint64_t get_stored_bytes() const override { return store_.get_stored_bytes(); }

 private:
  struct Peer {
    [[nodiscard]] uint64_t get_cluster_id() const {
      return connection->get_peer_cluster_id().value_or(0);
    }

    std::unique_ptr<Connection> connection;
    SessionLog* attached_log = nullptr;
    // The latest request that the scheduled progress report answers.
    std::optional<uint64_t> unanswered_request_id;
    Lifetime lifetime;
  };

  void report_revocations() const {
    if (const auto& ids = store_.get_revoked_ids(); on_revocations_ && !ids.empty()) {
      proto::CredentialRevocations revocations;
      revocations.mutable_credential_ids()->Assign(ids.begin(), ids.end());
      on_revocations_(revocations);
    }
  }

  void add_peer(std::unique_ptr<Connection> connection) {
    const uint64_t peer_id = next_peer_id_++;
    Peer& peer = peers_[peer_id];
    peer.connection = std::move(connection);
    peer.connection->set_handlers(
        {.on_message = [this,
                        peer_id](proto::Message message) { receive_message(peer_id, message); },
         .on_closed = [this, peer_id](const Error&) { remove_peer(peer_id); }});
  }

  void remove_peer(uint64_t peer_id) {
    if (SessionLog* log = peers_.at(peer_id).attached_log) {
      --log->connection_count;
    }
    peers_.erase(peer_id);
  }

  void receive_message(uint64_t peer_id, proto::Message& message) {
    Peer& peer = peers_.at(peer_id);
    if (!is_permitted(peer.connection->get_peer_credential(), message)) {
      refuse_request(peer, message);
    } else if (const Result<void> result = handle_request(peer, message); !result) {
      spdlog::warn("closing the connection of credential name={:?}: {}",
                   peer.connection->get_peer_credential().name(), result.error().message);
      remove_peer(peer_id);
    }
  }

  [[nodiscard]] bool is_permitted(const proto::Credential& credential,
                                  const proto::Message& message) const {
    const bool is_server = credential.role() == proto::ROLE_SERVER;
    const bool is_client = credential.role() == proto::ROLE_CLIENT &&
                           !store_.get_revoked_ids().contains(credential.credential_id());
    if (message.has_edge_discard()) {
      const uint64_t writer_id = message.edge_discard().credential_id();
      return is_server ||
             (is_client && (writer_id == 0 || writer_id == credential.credential_id()));
    }
    return message.has_edge_recover_request() || message.has_revocations() ? is_server : is_client;
  }

  static void refuse_request(const Peer& peer, const proto::Message& request) {
    PROBE("edge.request_refused");
    proto::Message reply;
    reply.set_request_id(request.request_id());
    reply.mutable_failure()->set_error_number(EACCES);
    reply.mutable_failure()->set_message(fmt::format(
        "credential_id={} may not send message_type={} to an edge",
        peer.connection->get_peer_credential().credential_id(), int{request.body_case()}));
    peer.connection->send_message(std::move(reply));
  }

  // An error closes the connection.
  Result<void> handle_request(Peer& peer, proto::Message& message) {
    switch (message.body_case()) {
      case proto::Message::kEdgeAttach:
        RETURN_IF_ERROR(attach_session(peer, message.edge_attach()));
        schedule_progress(peer, message.request_id());
        return {};
      case proto::Message::kEdgeAppend:
        RETURN_IF_ERROR(append_epochs(peer, *message.mutable_edge_append()));
        schedule_progress(peer, message.request_id());
        return {};
      case proto::Message::kEdgeRecoverRequest:
        recover_session(peer, message.request_id(), message.edge_recover_request());
        return {};
      case proto::Message::kEdgeDiscard:
        discard_session(peer, message.edge_discard());
        return {};
      case proto::Message::kRevocations:
        for (const uint64_t credential_id : message.revocations().credential_ids()) {
          store_.revoke_credential(credential_id);
        }
        store_.sync_changes([] {});
        report_revocations();
        return {};
      default:
        return make_error(std::errc::protocol_error, "unexpected message_type={}",
                          int{message.body_case()});
    }
  }

  Result<void> attach_session(Peer& peer, const proto::EdgeAttachRequest& request) {
    if (peer.attached_log != nullptr) {
      return make_error(std::errc::protocol_error, "the connection already has session_id={}",
                        peer.attached_log->key.session_id);
    }
    const SessionLogKey key{request.session_id(),
                            peer.connection->get_peer_credential().credential_id(),
                            peer.get_cluster_id()};
    writers_.record_sequence(key, request.sealed_sequence(), runtime_.get_time());
    if (store_.find_log(key) == nullptr) {
      RETURN_IF_ERROR(check_capacity(0));
    }
    SessionLog& log = store_.attach_log(key, request);
    store_.lift_fence(log, request.refuted_fence_id());
    peer.attached_log = &log;
    ++log.connection_count;
    log.sealed_sequence =
        std::min(log.sealed_sequence.value_or(UINT64_MAX), request.sealed_sequence());
    store_.advance_watermark(log, request.committed_sequence());
    store_.sync_changes([] {});
    return {};
  }

  Result<void> append_epochs(const Peer& peer, proto::EdgeAppendRequest& request) {
    if (peer.attached_log == nullptr) {
      return make_error(std::errc::protocol_error, "append without an attached session");
    }
    SessionLog& log = *peer.attached_log;
    if (!request.epochs().empty()) {
      writers_.record_sequence(log.key, request.epochs().rbegin()->last_sequence(),
                               runtime_.get_time());
    }
    EpochStore::advance_history_position(log, request.history_position());
    store_.advance_watermark(log, request.committed_sequence());
    if (log.is_fenced) {
      PROBE("edge.append_after_fence");
      return {};
    }
    for (proto::EdgeEpoch& epoch : *request.mutable_epochs()) {
      if (epoch.last_sequence() > log.get_end_sequence()) {
        RETURN_IF_ERROR(validate_next_epoch(log, epoch));
        RETURN_IF_ERROR(check_capacity(epoch.change_set().size()));
        store_.append_epoch(log, std::move(epoch));
      }
    }
    return {};
  }

  static Result<void> validate_next_epoch(const SessionLog& log, const proto::EdgeEpoch& epoch) {
    if (epoch.first_sequence() != log.get_end_sequence() + 1) {
      PROBE("edge.gap");
      return make_error(std::errc::protocol_error, "first_sequence={} does not follow sequence={}",
                        epoch.first_sequence(), log.get_end_sequence());
    }
    if (epoch.change_set().size() > kMaxChangeSetBytes) {
      return make_error(std::errc::message_size, "change set of size_bytes={} exceeds limit={}",
                        epoch.change_set().size(), kMaxChangeSetBytes);
    }
    return {};
  }

  [[nodiscard]] Result<void> check_capacity(uint64_t size_bytes) const {
    if (!store_.has_capacity(size_bytes)) {
      PROBE("edge.full");
      return make_error(std::errc::no_space_on_device,
                        "no capacity for size_bytes={} with stored_bytes={}", size_bytes,
                        store_.get_stored_bytes());
    }
    return {};
  }

  // The requests that arrive together share one answer.
  void schedule_progress(Peer& peer, uint64_t request_id) {
    if (!std::exchange(peer.unanswered_request_id, request_id)) {
      runtime_.post_task(peer.lifetime.guard_callback([this, &peer] {
        send_progress_when_durable(peer, *std::exchange(peer.unanswered_request_id, std::nullopt));
      }));
    }
  }

  void send_progress_when_durable(Peer& peer, uint64_t request_id) {
    SessionLog& log = *peer.attached_log;
    const Sequence end_sequence = log.get_end_sequence();
    const auto send_progress = [this, &peer, &log, request_id, end_sequence] {
      is_disk_id_stored_ = true;
      log.synced_sequence = std::max(log.synced_sequence, end_sequence);
      proto::Message reply;
      reply.set_request_id(request_id);
      reply.mutable_edge_progress()->set_durable_sequence(log.get_durable_sequence());
      reply.mutable_edge_progress()->set_disk_id(store_.get_disk_id());
      reply.mutable_edge_progress()->set_max_format_version(kLatestFormatVersion);
      reply.mutable_edge_progress()->set_is_fenced(log.is_fenced);
      reply.mutable_edge_progress()->set_fence_id(log.is_fenced ? log.fence_id : 0);
      peer.connection->send_message(std::move(reply));
    };
    // The session records the disk id, so a restart must not choose another one, or forget that
    // this disk lacks epochs.
    if (log.get_durable_sequence() == end_sequence && is_disk_id_stored_ && !log.is_refilling()) {
      send_progress();
    } else {
      store_.sync_changes(peer.lifetime.guard_callback(send_progress));
    }
  }

  void recover_session(Peer& peer, uint64_t request_id, const proto::EdgeRecoverRequest& request) {
    if (request.has_listed_shard_id()) {
      for (const uint64_t cluster_id : request.replaced_cluster_ids()) {
        store_.discard_logs_of_cluster(cluster_id);
        store_.sync_changes([] {});
      }
      proto::Message reply;
      reply.set_request_id(request_id);
      reply.mutable_edge_recover_reply()->set_max_format_version(kLatestFormatVersion);
      store_.list_logs(peer.get_cluster_id(), request.listed_shard_id(),
                       *reply.mutable_edge_recover_reply());
      peer.connection->send_message(std::move(reply));
      return;
    }
    PROBE("edge.recover");
    const SessionLogKey key{request.session_id(), request.credential_id(), peer.get_cluster_id()};
    store_.fence_log(store_.find_or_create_log(key));
    store_.sync_changes(peer.lifetime.guard_callback(
        [this, &peer, request_id, key, after_sequence = request.after_sequence()] {
          proto::Message reply;
          reply.set_request_id(request_id);
          *reply.mutable_edge_recover_reply() = make_recover_reply(key, after_sequence);
          peer.connection->send_message(std::move(reply));
        }));
  }

  proto::EdgeRecoverReply make_recover_reply(SessionLogKey key, Sequence after_sequence) {
    proto::EdgeRecoverReply reply;
    const SessionLog* log = store_.find_log(key);
    reply.set_disk_id(store_.get_disk_id());
    reply.set_has_retired_log(has_retired_log_);
    reply.set_writer_sequence(writers_.get_writer_sequence(key, runtime_.get_time()));
    if (log != nullptr && !log->is_discarded) {
      for (proto::EdgeEpoch& epoch : store_.read_epochs(*log, after_sequence)) {
        *reply.add_epochs() = std::move(epoch);
      }
      reply.set_was_attached(log->was_attached());
      if (log->is_refilling() && log->initial_sealed_sequence > after_sequence) {
        reply.set_initial_sealed_sequence(log->initial_sealed_sequence);
      }
      reply.set_end_sequence(log->get_end_sequence());
      if (log->history_position) {
        *reply.mutable_history_position() = *log->history_position;
      }
      reply.set_is_complete(log->sealed_sequence &&
                            log->get_end_sequence() >= *log->sealed_sequence);
    }
    return reply;
  }

  // Only a server can create a log here, because this path ignores the capacity.
  void discard_session(const Peer& peer, const proto::EdgeDiscardRequest& request) {
    const proto::Credential& sender = peer.connection->get_peer_credential();
    const uint64_t cluster_id = peer.get_cluster_id();
    SessionLog* log =
        sender.role() == proto::ROLE_SERVER
            ? &store_.find_or_create_log(
                  {request.session_id(), request.credential_id(), cluster_id})
            : store_.find_log({request.session_id(), sender.credential_id(), cluster_id});
    if (log == nullptr) {
      return;
    }
    if (sender.role() == proto::ROLE_SERVER && !request.is_final()) {
      store_.retain_log(*log);
    } else {
      store_.discard_log(*log);
    }
    store_.sync_changes([] {});
  }

  Runtime& runtime_;
  std::function<void(const proto::CredentialRevocations&)> on_revocations_;
  bool has_retired_log_;
  EpochStore store_;
  WriterTracker writers_{runtime_.get_time()};
  std::map<uint64_t, Peer> peers_;
  uint64_t next_peer_id_ = 0;
  bool is_disk_id_stored_ = false;  // Each record has it, so this follows the first synced one.
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<EdgeNode> make_edge_node(Runtime& runtime, storage::AppendLog& log,
                                         EdgeNodeOptions options) {
  return std::make_unique<EdgeService>(runtime, log, std::move(options));
}

}  // namespace epochfs::edge
