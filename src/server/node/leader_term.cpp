#include "server/node/leader_term.h"

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/probe.h"
#include "base/serialization.h"
#include "model/cluster_map.h"
#include "model/restore_plan.h"
#include "server/check/checked_store.h"
#include "server/coordinator/session_context.h"
#include "server/message_record.h"
#include "server/node/map_exchange.h"
#include "server/snapshot/snapshot_reader.h"

namespace epochfs::server {
namespace {

constexpr Duration kDrainPollInterval = std::chrono::milliseconds(5);

// Removes the replicas whose stores have known damage from the healthy `server_ids`.
void remove_damaged_servers(const raft::Replica& replica,
                            google::protobuf::RepeatedField<uint32_t>& server_ids) {
  const proto::ShardReport report = replica.make_report();
  for (const proto::StoreHealth& store : report.stores()) {
    if (store.damaged_interval_count() != 0) {
      server_ids.erase(std::remove(server_ids.begin(), server_ids.end(), store.server_id()),
                       server_ids.end());
    }
  }
}

// `epochfs restore` changes only the server's map. The first leader of each shard stores the
// change.
proto::ClusterMap load_cluster_map(Runtime& runtime, storage::RecordStore& records,
                                   const ShardNodeOptions& options) {
  const std::string key = encode_record_key(RecordPrefix::kClusterMap);
  proto::ClusterMap map = apply_cluster_file(
      remove_test_sites(
          load_message_record<proto::ClusterMap>(records, key).value_or(options.file_map),
          options.cluster_map.restore_plan()),
      options.file_map);
  // A new file system has no data or session of an older release, and admits no such process.
  if (options.shard_id == kRootShardId && options.cluster_map.version() == 0 &&
      map.format_version() == 0 &&
      !records.get_value(encode_record_key(RecordPrefix::kShardState))) {
    map.set_format_version(kLatestFormatVersion);
    map.set_min_peer_format_version(kLatestFormatVersion);
    records.put_record(key, serialize_message(map));
  }
  if (options.cluster_map.has_restore_plan() &&
      get_cluster_id(map) != get_cluster_id(options.cluster_map)) {
    map = apply_restore_plan(std::move(map), options.cluster_map.restore_plan());
    records.put_record(key, serialize_message(map));
  }
  // A server that started empty may lead before it has stored a map. Without the id, a recovery
  // would find no logs on the edges.
  if (has_cluster_id(map)) {
    runtime.set_cluster_id(get_cluster_id(map));
  }
  return map;
}

// Returns the session whose parts must be applied before `request` is handled, if there is one.
std::optional<SessionId> find_ordering_session_id(const proto::PeerRequest& request) {
  switch (request.body_case()) {
    case proto::PeerRequest::kRelayed:
      return request.relayed().request().session_id();
    case proto::PeerRequest::kRevoke:
      return request.revoke().session_id();
    case proto::PeerRequest::kEndSession:
      return request.end_session().session_id();
    case proto::PeerRequest::kAncestors:
      return request.ancestors().session_id();
    default:
      return std::nullopt;
  }
}

}  // namespace

LeaderTerm::LeaderTerm(Runtime& runtime, raft::Replica& replica,
                       const storage::KeyValueReader& store, const ShardNodeOptions& options,
                       uint64_t term, Task on_peer_loss, const PackTransport::Node& node)
    : runtime_(runtime),
      replica_(replica),
      options_(options),
      term_(term),
      group_commit_(runtime, replica, storage::make_record_store(store, options.cache_bytes)),
      cluster_map_(load_cluster_map(runtime, group_commit_, options)),
      peer_caller_(*this, group_commit_, history_,
                   std::bind_front(&LeaderTerm::handle_peer_request, this),
                   std::bind_front(&LeaderTerm::skip_terms, this)),
      history_(*this, replica, std::move(on_peer_loss)),
      peer_fence_(group_commit_),
      space_pool_(options.shard_id == kRootShardId
                      ? std::make_unique<SpacePool>(group_commit_, cluster_map_)
                      : nullptr),
      ledger_(std::make_unique<ShardLedger>(*this)),
      participant_(make_participant(*this, *ledger_, options.leases)),
      participant_queue_(*this, *participant_, make_slice_limits(options.slice_record_count)),
      coordinator_(std::make_unique<Coordinator>(
          *this, *participant_, FlowControlOptions{.memory_bytes = options.cache_bytes / 2})) {
  ledger_->set_shortage_handler(std::bind_front(&SnapshotSpace::relieve_shortage,
                                                &participant_->get_snapshots().get_space()));
  packs_ = std::make_unique<PackService>(
      *this, *participant_, node, std::bind_front(&raft::Replica::get_healthy_member_ids, &replica),
      [this] { ledger_->update_usage({}, {}); });
  history_.start_term();
  offer_cluster_map(options_, cluster_map_);
  if (space_pool_ != nullptr) {
    controller_ = std::make_unique<PlacementController>(PlacementController::Dependencies{
        .context = *this,
        .options = options_,
        .pool = *space_pool_,
        .revocations = coordinator_->get_revocations(),
        .set_map = std::bind_front(&LeaderTerm::adopt_cluster_map, this),
        .reclaim_idle_space = std::bind_front(&ShardLedger::reclaim_idle_space, ledger_.get())});
    snapshot_controller_ = std::make_unique<SnapshotController>(
        *this, participant_->get_snapshots(), options_.may_create_snapshots);
    jobs_ = std::make_unique<JobTable>(*this, *snapshot_controller_,
                                       coordinator_->get_revocations(), options_.launch_job_worker);
  }
}

void LeaderTerm::adopt_cluster_map(const proto::ClusterMap& map) {
  if (map.version() <= cluster_map_.version() || !is_valid_cluster_map(map)) {
    return;
  }
  cluster_map_ = apply_cluster_file(map, options_.file_map);
  runtime_.set_cluster_id(get_cluster_id(map));
  group_commit_.put_record(encode_record_key(RecordPrefix::kClusterMap), serialize_message(map));
  run_after_commit([this, map] { offer_cluster_map(options_, map); });
  if (space_pool_ != nullptr) {
    space_pool_->handle_map_change();
  }
  coordinator_->handle_map_change();
}

bool LeaderTerm::is_open() const { return options_.shard_id < count_open_shards(cluster_map_); }

void LeaderTerm::start_check(const proto::StartCheckRequest& request,
                             const proto::Credential& credential, const Requester& requester) {
  if (const Result<void> result = check_credential(credential); !result) {
    requester.send_failure(result.error());
    return;
  }
  if (request.first_pack_id() != 0) {
    packs_->check_packs(request.first_pack_id(), [this, requester](proto::ReplicaCheckReply reply) {
      proto::Message message;
      *message.mutable_replica_check_reply() = std::move(reply);
      send_reply_after_commit(*this, requester, std::move(message));
    });
    return;
  }
  // A repeated request must not repeat the id, or replicas could snapshot at different markers.
  const uint64_t check_id = runtime_.generate_random_number();
  replica_.propose_batch(
      CheckedStore::make_marker_batch(check_id), nullptr, [this, requester, check_id] {
        proto::Message message;
        message.mutable_replica_check_reply()->set_check_id(check_id);
        message.mutable_replica_check_reply()->set_next_pack_id(packs_->has_had_packs() ? 1 : 0);
        *message.mutable_replica_check_reply()->mutable_cluster_map() = cluster_map_;
        send_reply_after_commit(*this, requester, std::move(message));
      });
}

void LeaderTerm::handle_client_message(proto::Message message, const proto::Credential& credential,
                                       const Requester& requester) {
  allow_proposal_split(0);
  if (controller_ != nullptr &&
      (message.has_home_shard_request() || message.has_membership_request() ||
       message.has_format_version_request() || message.has_finalize_upgrade())) {
    if (const Result<void> result = call_controller(message, credential, requester); !result) {
      send_reply_after_commit(*this, requester, make_failure_reply(result.error()));
    }
    return;
  }
  if (message.has_snapshot_read_request() ||
      (message.has_snapshot_request() && snapshot_controller_ != nullptr)) {
    if (const auto result = handle_snapshot_message(message, credential, requester); !result) {
      send_reply_after_commit(*this, requester, make_failure_reply(result.error()));
    }
    return;
  }
  if ((message.has_job_request() || message.has_job_report()) && jobs_ != nullptr) {
    if (const auto result = jobs_->handle_message(message, credential, requester); !result) {
      send_reply_after_commit(*this, requester, make_failure_reply(result.error()));
    }
    return;
  }
  if (message.has_renew_session()) {
    send_newer_map(options_, message.renew_session().map_version(), requester);
  }
  coordinator_->handle_message(std::move(message), credential, requester);
}

Result<void> LeaderTerm::call_controller(const proto::Message& message,
                                         const proto::Credential& credential,
                                         const Requester& requester) {
  RETURN_IF_ERROR(check_credential(credential));
  if (message.has_membership_request()) {
    return controller_->handle_request(message.membership_request(), credential, requester);
  }
  if (message.has_finalize_upgrade()) {
    return controller_->finalize_upgrade(credential, requester);
  }
  if (message.has_format_version_request()) {
    return controller_->check_format_version(message.format_version_request().min_format_version(),
                                             requester);
  }
  controller_->assign_home_shard(message.home_shard_request(), requester);
  return {};
}

Result<void> LeaderTerm::handle_snapshot_message(const proto::Message& message,
                                                 const proto::Credential& credential,
                                                 const Requester& requester) {
  RETURN_IF_ERROR(check_credential(credential));
  if (!credential.may_act_as_root()) {
    return make_error(std::errc::operation_not_permitted,
                      "snapshots need root, and credential name={:?} may not act as root",
                      credential.name());
  }
  if (message.has_snapshot_request()) {
    return snapshot_controller_->handle_request(message.snapshot_request(), requester);
  }
  proto::Message reply;
  ASSIGN_OR_RETURN(*reply.mutable_snapshot_read_reply(),
                   read_snapshot_objects(participant_->get_snapshots().get_state(),
                                         message.snapshot_read_request(),
                                         (options_.slice_record_count + 3) / 4));
  send_reply_after_commit(*this, requester, std::move(reply));
  return {};
}

void LeaderTerm::send_after_drain(SnapshotNumber number, const PeerResponder& responder,
                                  const proto::PeerReply& reply) {
  if (!coordinator_->has_parts_of_snapshot(number)) {
    responder(reply);
    return;
  }
  PROBE("snapshot.awaits_outbox");
  runtime_.start_timer(kDrainPollInterval, lifetime_.guard_callback([=, this] {
    send_after_drain(number, responder, reply);
  }));
}

void LeaderTerm::handle_peer_message(proto::PeerRequest request, const Requester& requester) {
  if (request.has_hello()) {
    handle_peer_hello(request.hello(), requester);
    return;
  }
  if (!peer_fence_.is_admitted(requester)) {
    requester.close_connection();
    return;
  }
  allow_proposal_split(request.has_apply() ? request.ByteSizeLong() : 0);
  handle_peer_request(std::move(request), [this, requester](proto::PeerReply reply) {
    reply.set_snapshot_number(participant_->get_snapshots().get_state().get_last_number());
    proto::Message message;
    *message.mutable_peer_reply() = std::move(reply);
    run_after_commit([requester, message = std::move(message)]() mutable {
      requester.send_reply(std::move(message));
    });
  });
}

void LeaderTerm::handle_peer_hello(const proto::PeerHello& hello, const Requester& requester) {
  if (!peer_fence_.admit_connection(hello, requester)) {
    return;
  }
  proto::Message message;
  proto::PeerReply& reply = *message.mutable_peer_reply();
  if (hello.has_observed_position() && !history_.contains_position(hello.observed_position())) {
    reply.mutable_hello()->set_is_history_lost(true);
    send_reply_after_commit(*this, requester, std::move(message));
  } else {
    requester.send_reply(std::move(message));
  }
}

void LeaderTerm::skip_terms(uint64_t term) {
  runtime_.post_task(
      lifetime_.guard_callback([&replica = replica_, term] { replica.skip_terms(term); }));
}

void LeaderTerm::report_server_limits(const std::vector<uint64_t>& capacity_bytes,
                                      const DiskState& fullest_disk) {
  is_disk_full_ = fullest_disk.headroom_bytes == 0;
  ledger_->report_server_limits(capacity_bytes, fullest_disk);
}

void LeaderTerm::run_after_commit(Task task) { group_commit_.run_after_commit(std::move(task)); }

void LeaderTerm::allow_proposal_split(uint64_t upcoming_bytes) {
  group_commit_.allow_proposal_split(upcoming_bytes);
}

std::unique_ptr<PeerCall> LeaderTerm::call_shard(ShardId shard_id, proto::PeerRequest request,
                                                 std::function<void(proto::PeerReply)> on_reply) {
  return peer_caller_.call_shard(
      shard_id, std::move(request), [this, on_reply = std::move(on_reply)](proto::PeerReply reply) {
        participant_->get_snapshots().observe_number(reply.snapshot_number());
        on_reply(std::move(reply));
      });
}

void LeaderTerm::handle_peer_request(proto::PeerRequest request, PeerResponder responder) {
  constexpr auto kStart = ParticipantQueue::Start::kImmediately;
  if (request.has_validate()) {
    const std::shared_ptr<const proto::ValidateRequest> validate(request.release_validate());
    participant_queue_.validate_part(
        validate->part().session_id(), {validate, &validate->part().change_set()},
        validate->credential(), validate->is_recovery(), kStart,
        [responder = std::move(responder)](proto::ValidateReply result) {
          proto::PeerReply reply;
          *reply.mutable_validate() = std::move(result);
          responder(std::move(reply));
        });
  } else if (request.has_apply()) {
    proto::BatchPart& part = *request.mutable_apply();
    participant_queue_.apply_part(part.session_id(), std::move(*part.mutable_change_set()), kStart,
                                  [responder = std::move(responder)] { responder({}); });
  } else if (const std::optional<SessionId> session_id = find_ordering_session_id(request)) {
    participant_queue_.run_in_order(*session_id, [this, request = std::move(request),
                                                  responder = std::move(responder)]() mutable {
      dispatch_peer_request(std::move(request), std::move(responder));
    });
  } else {
    dispatch_peer_request(std::move(request), std::move(responder));
  }
}

void LeaderTerm::dispatch_peer_request(proto::PeerRequest request, PeerResponder responder) {
  if (request.has_relayed()) {
    participant_->handle_relayed_request(request.relayed(), std::move(responder));
  } else if (request.has_search_check()) {
    participant_->handle_search_check(request.search_check(), std::move(responder));
  } else if (request.has_notify()) {
    peer_caller_.run_after_grants(
        [this, request = std::move(request), responder = std::move(responder)] {
          responder(execute_peer_request(request));
        });
  } else if (request.has_snapshot_sync()) {
    participant_->get_snapshots().handle_sync(
        request.snapshot_sync(),
        std::bind_front(&LeaderTerm::send_after_drain, this,
                        request.snapshot_sync().drained_number(), std::move(responder)));
  } else if (request.has_reclaim()) {
    if (request.reclaim().may_recall_grants()) {
      participant_->get_snapshots().get_space().reduce_headroom();
    }
    ledger_->handle_reclaim_request(request.reclaim(), std::move(responder));
  } else if (request.status().include_waiters() || request.shard_probe().confirms_health()) {
    replica_.confirm_healthy_members([this, request = std::move(request),
                                      responder = std::move(responder)](const auto& member_ids) {
      proto::PeerReply reply = execute_peer_request(request);
      auto& healthy_ids =
          *(reply.has_status() ? reply.mutable_status()->mutable_healthy_server_ids()
                               : reply.mutable_shard_report()->mutable_healthy_server_ids());
      healthy_ids.Assign(member_ids.begin(), member_ids.end());
      remove_damaged_servers(replica_, healthy_ids);
      packs_->remove_incomplete_servers(healthy_ids);
      responder(std::move(reply));
    });
  } else {
    responder(execute_peer_request(request));
  }
}

proto::PeerReply LeaderTerm::execute_peer_request(const proto::PeerRequest& request) {
  proto::PeerReply reply;
  if (request.has_ancestors()) {
    *reply.mutable_ancestors() = participant_->list_ancestors(request.ancestors());
  } else if (request.has_revocations()) {
    coordinator_->get_revocations().add_revocations(request.revocations());
  } else if (request.has_revoke()) {
    participant_->revoke_leases(request.revoke());
  } else if (request.has_end_session()) {
    participant_->end_session(request.end_session().session_id());
    if (!request.end_session().has_expired()) {
      participant_->end_lock_retention(request.end_session().session_id());
    }
  } else if (request.has_notify()) {
    *reply.mutable_notify() = coordinator_->handle_notification(request.notify());
  } else if (request.has_status()) {
    *reply.mutable_status() = get_status(request.status());
  } else if (request.has_shard_probe()) {
    adopt_cluster_map(request.shard_probe().cluster_map());
    *reply.mutable_shard_report() = make_report();
  } else if (request.has_ping()) {
    history_.handle_ping(request.ping());
  } else if (request.has_delta_secret()) {
    reply.set_delta_secret(DeltaService::derive_cluster_secret(*this));
  } else if (request.has_expired_snapshot_number() && snapshot_controller_ != nullptr) {
    snapshot_controller_->expire_for_space(request.expired_snapshot_number());
  } else if (request.has_allowance() && space_pool_ != nullptr) {
    reply = space_pool_->handle_request(request.allowance());
  } else {
    reply.mutable_failure()->set_error_number(EINVAL);
    reply.mutable_failure()->set_message(
        fmt::format("shard_id={} does not handle peer request body={}", options_.shard_id,
                    static_cast<int>(request.body_case())));
  }
  return reply;
}

proto::ShardReport LeaderTerm::make_report() const {
  proto::ShardReport report = replica_.make_report();
  remove_damaged_servers(replica_, *report.mutable_healthy_server_ids());
  report.set_map_version(cluster_map_.version());
  report.set_used_bytes(ledger_->get_charged_space().bytes);
  coordinator_->add_session_counts(report);
  packs_->update_report(report);
  return report;
}

proto::ShardStatus LeaderTerm::get_status(const proto::ClusterStatusRequest& request) const {
  proto::ShardStatus status;
  status.set_shard_id(options_.shard_id);
  status.set_leader_server_id(options_.server_id);
  for (const ServerId server_id : replica_.get_healthy_member_ids()) {
    status.add_healthy_server_ids(server_id);
  }
  remove_damaged_servers(replica_, *status.mutable_healthy_server_ids());
  packs_->remove_incomplete_servers(*status.mutable_healthy_server_ids());
  *status.mutable_used() = encode_space(ledger_->get_used_space());
  status.set_saved_bytes((ledger_->get_used_space() - ledger_->get_charged_space()).bytes);
  *status.mutable_granted() = encode_space(ledger_->get_granted_space());
  if (space_pool_ != nullptr) {
    *status.mutable_cluster_capacity() = encode_space(space_pool_->get_capacity());
  }
  status.set_replica_count(get_placement(cluster_map_, options_.shard_id).server_ids_size());
  status.set_is_disk_full(is_disk_full_);
  if (request.has_path_query() &&
      epochfs::get_shard_id(request.path_query().inode_id()) == options_.shard_id) {
    *status.mutable_path_report() = participant_->report_path(request.path_query());
  }
  if (request.include_waiters()) {
    if (jobs_ != nullptr) {
      jobs_->add_summaries(status);
    }
    for (proto::Blocker& blocker : participant_->list_blockers()) {
      *status.add_blockers() = std::move(blocker);
    }
    for (proto::SessionSummary& session : coordinator_->list_sessions()) {
      *status.add_sessions() = std::move(session);
    }
  }
  return status;
}

}  // namespace epochfs::server
