#include "server/participant.h"

#include <functional>
#include <utility>

#include "base/lifetime.h"
#include "base/probe.h"
#include "server/locks/lock_service.h"
#include "server/packs/pack_reader.h"
#include "server/participant/block_format.h"
#include "server/participant/file_data.h"
#include "server/participant/lease_service.h"
#include "server/participant/part_applier.h"
#include "server/participant/part_validator.h"
#include "server/participant/path_report.h"
#include "server/participant/request_form.h"
#include "server/participant/session_progress.h"
#include "server/snapshot/snapshot_reader.h"
#include "server/snapshot/snapshot_service.h"

namespace epochfs::server {
namespace {

constexpr Duration kRepairPollInterval = std::chrono::milliseconds(50);

proto::PeerReply make_read_failure(const Error& error) {
  return make_shard_request_failure(
      {error.code == storage::kDamageErrorCode ? std::errc::io_error : error.code, error.message});
}

proto::PeerReply make_read_reply(Result<proto::ReadBlocksReply> blocks) {
  if (!blocks) {
    return make_read_failure(blocks.error());
  }
  proto::PeerReply reply;
  *reply.mutable_shard()->mutable_read_blocks() = *std::move(blocks);
  return reply;
}

class ShardParticipant final : public Participant {
 public:
  ShardParticipant(ShardContext& context, SpaceLedger& ledger,
                   const LeaseTableOptions& lease_options)
      : context_(context),
        shard_id_(context.get_shard_id()),
        records_(context.get_records()),
        ledger_(ledger),
        tables_(records_, shard_id_, lease_options),
        orphans_(context, ledger, tables_),
        applier_(context, tables_, ledger, orphans_),
        leases_(context, tables_, orphans_,
                [this](SessionId session_id) { end_session(session_id); }),
        locks_(context, tables_,
               [this](InodeId inode_id) { orphans_.recheck_orphans(make_object_range(inode_id)); }),
        snapshots_(context, ledger, tables_.snapshots, [this] { orphans_.schedule_step(); }) {
    if (shard_id_ == kRootShardId) {
      applier_.create_root_directory(context.get_cluster_map(),
                                     context.get_runtime().get_wall_time_ns());
    }
  }

  void handle_relayed_request(const proto::RelayedRequest& relayed,
                              PeerResponder responder) override {
    const proto::ShardRequest& request = relayed.request();
    const SessionId session_id = request.session_id();
    if (const auto form = check_shard_request_form(request, tables_.inode_ids); !form) {
      responder(make_shard_request_failure(form.error()));
      return;
    }
    if (read_session_progress(records_, session_id).is_ended) {
      // The client learns of the end from its coordinator, and repeats the request in a new
      // session.
      PROBE("participant.request_after_end");
      return;
    }
    if (request.may_free_space()) {
      ledger_.add_writer(session_id);
    }
    if (request.has_acquire()) {
      leases_.acquire_leases(relayed, locks_.delegate_fresh_ids(session_id, std::move(responder)));
    } else if (request.has_lock()) {
      locks_.handle_request(relayed, std::move(responder));
    } else if (request.has_space()) {
      ledger_.handle_space_request(session_id, request.space(), std::move(responder));
    } else if (request.has_read_blocks()) {
      handle_block_request(relayed, std::move(responder));
    } else {
      const CredentialRights rights(relayed.credential());
      Task send_reply = [responder = std::move(responder)] {
        proto::PeerReply reply;
        reply.mutable_shard();
        responder(std::move(reply));
      };
      if (request.has_release()) {
        leases_.release_leases(session_id, request.release(), rights);
        send_reply();
      } else if (request.has_open_files()) {
        orphans_.handle_open_file_request(session_id, request.open_files(), rights);
        send_reply();
      } else {
        leases_.relinquish_leases(session_id, request.relinquish(), rights, std::move(send_reply));
      }
    }
  }

  void handle_search_check(const proto::SearchCheckRequest& request,
                           PeerResponder responder) override {
    leases_.check_paths(
        make_path_query(request),
        [](PathCheck& paths) {
          proto::PeerReply reply;
          *reply.mutable_search_check() = paths.describe_directories();
          return reply;
        },
        std::move(responder));
  }

  [[nodiscard]] proto::AncestorReply list_ancestors(
      const proto::AncestorRequest& request) const override {
    return list_directory_ancestors(tables_, request, [&](const KeyRange& range) {
      return leases_.is_recalled(request.session_id(), range);
    });
  }

  std::unique_ptr<PartValidation> start_validation(SessionId session_id,
                                                   const proto::ChangeSet& change_set,
                                                   const proto::Credential& credential,
                                                   bool is_recovery) override {
    SessionProgress progress = read_session_progress(records_, session_id);
    if (is_recovery && !progress.is_recovering) {
      progress.is_recovering = true;
      write_session_progress(records_, session_id, progress);
    }
    if (change_set.first_sequence() > progress.applied_sequence) {
      leases_.prepare_part(session_id, change_set);
    }
    return std::make_unique<PartValidator>(
        tables_, change_set,
        PartValidator::Writer{.session_id = session_id,
                              .rights = CredentialRights(credential),
                              .progress = progress,
                              .unused_grant = ledger_.get_unused_grant(session_id) +
                                              ledger_.get_overdraft_credit(session_id),
                              .has_sliced_format = has_sliced_format(context_.get_cluster_map())},
        shard_id_);
  }

  bool apply_slice(SessionId session_id, proto::ChangeSet& part,
                   const SliceLimits& limits) override {
    SessionProgress progress = read_session_progress(records_, session_id);
    std::optional<PartCursor> cursor;
    if (!progress.is_ended && part.last_sequence() > progress.applied_sequence) {
      progress.applied_sequence = part.last_sequence();
      write_session_progress(records_, session_id, progress);
      leases_.record_part(session_id, part);
    } else if (cursor = read_part_cursor(records_, session_id);
               !cursor || cursor->last_sequence != part.last_sequence()) {
      PROBE("participant.duplicate_part");
      return true;
    }
    PartCursor next_cursor = cursor.value_or(PartCursor{.last_sequence = part.last_sequence()});
    const bool is_finished = applier_.apply_slice(session_id, part, next_cursor, limits);
    snapshots_.get_space().refill_headroom();
    if (!is_finished) {
      write_part_cursor(records_, session_id, next_cursor);
      return false;
    }
    if (cursor) {
      erase_part_cursor(records_, session_id);
    }
    leases_.finish_part(session_id);
    settle_session_packs(records_, session_id, part.last_sequence());
    return true;
  }

  bool merge_packed_block(InodeId inode_id, uint64_t block_index,
                          const proto::PackReference& reference, std::string content) override {
    const bool is_merged =
        tables_.blocks.merge_packed_block(inode_id, block_index, reference, std::move(content));
    tables_.snapshots.store_changes(ledger_);
    snapshots_.get_space().refill_headroom();
    orphans_.schedule_step();
    return is_merged;
  }

  void revoke_leases(const proto::RevokeRequest& request) override {
    if (request.follows_applied_parts() ||
        !read_session_progress(records_, request.session_id()).is_recovering) {
      leases_.revoke_leases(request);
    }
  }

  void end_session(SessionId session_id) override {
    SessionProgress progress = read_session_progress(records_, session_id);
    if (std::exchange(progress.is_ended, true)) {
      return;
    }
    write_session_progress(records_, session_id, progress);
    erase_old_session_progress(records_, session_id);
    settle_session_packs(records_, session_id, UINT64_MAX);
    leases_.end_session(session_id);
    locks_.end_session(session_id);
    ledger_.end_session(session_id);
  }

  void end_lock_retention(SessionId session_id) override { locks_.end_retention(session_id); }

  [[nodiscard]] SnapshotService& get_snapshots() override { return snapshots_; }

  [[nodiscard]] std::vector<proto::Blocker> list_blockers() const override {
    return leases_.list_blockers();
  }

  [[nodiscard]] proto::PathReport report_path(const proto::PathQuery& query) const override {
    return make_path_report(tables_, query);
  }

 private:
  void handle_block_request(const proto::RelayedRequest& relayed, PeerResponder responder) {
    if (relayed.request().read_blocks().snapshot_number() != 0) {
      finish_block_request(relayed, std::move(responder), read_blocks_of_snapshot(relayed));
      return;
    }
    if (!CredentialRights(relayed.credential()).is_restricted()) {
      finish_block_request(relayed, std::move(responder), read_blocks(relayed, nullptr));
      return;
    }
    leases_.check_paths(
        make_path_query(relayed),
        [this, relayed](const PathCheck& paths) { return read_blocks(relayed, &paths); },
        std::bind_front(&ShardParticipant::finish_block_request, this, relayed,
                        std::move(responder)));
  }

  // A read of a damaged block waits until the replica has repaired it or found no intact copy.
  void finish_block_request(const proto::RelayedRequest& relayed, PeerResponder responder,
                            proto::PeerReply reply) {
    if (std::ranges::any_of(reply.shard().read_blocks().blocks(), [](const proto::Block& block) {
          return !block.packed_content().empty();
        })) {
      read_packed_blocks(
          *context_.find_pack_context(), std::move(*reply.mutable_shard()->mutable_read_blocks()),
          [this, relayed, responder = std::move(responder)](Result<proto::ReadBlocksReply> blocks) {
            finish_block_request(relayed, responder, make_read_reply(std::move(blocks)));
          });
      return;
    }
    if (reply.failure().error_number() != static_cast<int>(storage::kRepairPendingErrorCode)) {
      responder(std::move(reply));
      return;
    }
    PROBE("participant.read_awaits_repair");
    context_.get_runtime().start_timer(
        kRepairPollInterval,
        lifetime_.guard_callback([this, relayed, responder = std::move(responder)] {
          handle_relayed_request(relayed, responder);
        }));
  }

  [[nodiscard]] bool may_read_blocks(SessionId session_id, const proto::ReadBlocksRequest& request,
                                     InodeId inode_id, const PathCheck* paths) {
    const auto is_leased = [&](uint64_t position) {
      return is_readable(tables_.leases.get_mode(session_id, {inode_id, position}));
    };
    if (request.committed_change_time_ns() == 0) {
      return is_leased(kStatusPosition);
    }
    proto::Object record;
    return (paths == nullptr || (is_leased(kAccessPosition) && paths->is_unchanged(inode_id))) &&
           tables_.objects.read_inode(inode_id, record) &&
           record.status().change_time_ns() == request.committed_change_time_ns();
  }

  [[nodiscard]] proto::PeerReply read_blocks_of_snapshot(
      const proto::RelayedRequest& relayed) const {
    if (!relayed.credential().may_act_as_root()) {
      return make_read_failure({std::errc::operation_not_permitted, "only root reads snapshots"});
    }
    return make_read_reply(
        read_snapshot_blocks(tables_.snapshots, relayed.request().read_blocks()));
  }

  // `paths` is null for a credential that may act as root.
  [[nodiscard]] proto::PeerReply read_blocks(const proto::RelayedRequest& relayed,
                                             const PathCheck* paths) {
    const SessionId session_id = relayed.request().session_id();
    const proto::ReadBlocksRequest& request = relayed.request().read_blocks();
    const CredentialRights rights(relayed.credential());
    proto::PeerReply reply;
    proto::ReadBlocksReply& blocks = *reply.mutable_shard()->mutable_read_blocks();
    proto::Object record;
    uint64_t total_bytes = 0;
    int denied_count = 0;
    for (const proto::BlockRange& range : request.ranges()) {
      const int first_index = blocks.blocks_size();
      if (!may_read_blocks(session_id, request, range.inode_id(), paths)) {
        blocks.add_unleased_inode_ids(range.inode_id());
      } else if (!tables_.objects.read_inode(range.inode_id(), record)) {
        continue;
      } else if (paths != nullptr &&
                 (!paths->is_reachable(range.inode_id()) ||
                  !(rights.may_read(record.access()) ||
                    (request.omits_data() && rights.may_write(record.access()))))) {
        // One unreadable file must not fail the read-ahead of the others.
        blocks.add_unleased_inode_ids(range.inode_id());
        ++denied_count;
      } else if (const auto result = (request.omits_data() ? read_block_lengths : read_file_blocks)(
                     tables_.blocks, record, range, blocks, total_bytes);
                 !result) {
        return make_read_failure(result.error());
      } else if (!request.omits_data()) {
        apply_block_format(context_, request.format(), range.inode_id(), record.status(),
                           first_index, blocks);
      }
    }
    if (denied_count != 0 && denied_count == request.ranges_size()) {
      return make_shard_request_failure(make_error(std::errc::permission_denied,
                                                   "the credential may not read inode_id={}",
                                                   request.ranges(0).inode_id())
                                            .value());
    }
    return reply;
  }

  ShardContext& context_;
  ShardId shard_id_;
  storage::RecordStore& records_;
  SpaceLedger& ledger_;
  ShardTables tables_;
  OrphanCollector orphans_;
  PartApplier applier_;
  LeaseService leases_;
  LockService locks_;
  SnapshotService snapshots_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Participant> make_participant(ShardContext& context, SpaceLedger& ledger,
                                              const LeaseTableOptions& lease_options) {
  return std::make_unique<ShardParticipant>(context, ledger, lease_options);
}

}  // namespace epochfs::server
