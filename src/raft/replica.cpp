#include "raft/replica.h"

#include <spdlog/spdlog.h>

#include <deque>
#include <utility>

#include "base/check.h"
#include "base/lifetime.h"
#include "base/probe.h"
#include "model/cluster_map.h"
#include "raft/log_compactor.h"
#include "raft/proposal_queue.h"
#include "raft/raft_core.h"
#include "raft/replicated_store.h"
#include "raft/snapshot_receiver.h"
#include "raft/snapshot_sender.h"
#include "raft/store_maintenance.h"
#include "runtime/timer.h"
#include "storage/damage_registry.h"

namespace epochfs::raft {
namespace {

// One task reads about this many fragments' worth of batches, so that heartbeats can interleave.
constexpr uint64_t kFragmentsPerApplyTask = 2;

constexpr uint64_t kHealthCheckTicks = 10;
// A sync or flush that takes this long is on a full or failing disk.
constexpr uint64_t kSyncStallTicks = 100;

// Connects the protocol to the runtime. Inputs only change state and schedule process_changes, so
// all that arrive together share their messages and their sync.
class RaftReplica final : public Replica {
 public:
  RaftReplica(Runtime& runtime, storage::AppendLog& records, storage::KeyValueStore& store,
              ReplicaOptions options, Callbacks callbacks)
      : runtime_(runtime),
        records_(records),
        callbacks_(std::move(callbacks)),
        log_(records, options.entry_cache_bytes),
        context_(std::move(options), log_, runtime.generate_random_number()),
        store_(runtime, context_, store),
        core_(context_),
        compactor_(context_, store_, [this] { schedule_processing(); }),
        snapshot_sender_(context_, store_, [this] { schedule_processing(); }),
        snapshot_receiver_(context_, store_, [this] { schedule_processing(); }),
        maintenance_(runtime, context_, core_, store_, [this] { schedule_processing(); }),
        tick_timer_(runtime) {
    schedule_tick();
    schedule_processing();
  }

  void receive_message(proto::RaftMessage message) override {
    // A leader whose disk has stalled may choose an impaired successor. The next tick restores
    // this.
    if (message.has_transfer_request()) {
      context_.set_store_impaired(false);
    }
    const std::optional<proto::RaftMessage> transfer = core_.receive_message(std::move(message));
    report_lost_leadership();
    if (transfer && transfer->has_snapshot_chunk()) {
      snapshot_receiver_.receive_chunk(transfer->sender_id(), transfer->snapshot_chunk());
    } else if (transfer && transfer->has_snapshot_reply()) {
      snapshot_sender_.receive_reply(*core_.get_leadership(), transfer->sender_id(),
                                     transfer->snapshot_reply());
    } else if (transfer) {
      maintenance_.receive_message(*transfer);
    }
    schedule_processing();
  }

  void propose_batch(proto::WriteBatch batch, Task on_committed, Task on_applied) override {
    CHECK(is_serving_, "propose_batch requires the leadership");
    proposals_.add_proposal(std::move(batch), std::move(on_committed), std::move(on_applied));
    schedule_processing();
  }

  void set_placement(proto::ShardPlacement placement) override {
    context_.set_placement(std::move(placement));
  }

  void set_group_history(GroupHistory history) override { context_.set_group_history(history); }

  // A map that is older than the membership may predate this server's return to the group.
  [[nodiscard]] bool is_removed() const override {
    const proto::ShardPlacement& placement = context_.get_placement();
    return !is_hosted_on(placement, context_.get_server_id()) &&
           context_.get_membership().placement_version() <= placement.version();
  }

  void set_absence_delay(std::optional<Duration> delay) override {
    context_.set_absence_delay(delay);
  }

  Result<void> declare_servers_lost(const std::vector<ServerId>& server_ids) override {
    return context_.declare_servers_lost(server_ids);
  }

  [[nodiscard]] std::vector<ServerId> get_awaited_server_ids() const override {
    return core_.get_awaited_ids();
  }

  [[nodiscard]] const proto::ShardMembership& get_committed_membership() const override {
    return context_.get_committed_membership();
  }

  void skip_terms(uint64_t term) override {
    core_.skip_terms(term);
    report_lost_leadership();
    schedule_processing();
  }

  [[nodiscard]] uint64_t get_commit_index() const override { return context_.get_commit_index(); }

  [[nodiscard]] uint64_t find_last_index(uint64_t term) const override {
    return log_.find_position_within({.term = term, .index = UINT64_MAX}).index;
  }

  void suspect_peer(ServerId peer_id) override { core_.suspect_peer(peer_id); }

  void set_placement_outdated(bool is_outdated) override {
    context_.set_placement_outdated(is_outdated);
  }

  void begin_shutdown() override {
    context_.begin_shutdown();
    if (Leadership* leadership = core_.get_leadership()) {
      leadership->advance_transfer();
    }
    schedule_processing();
  }

  [[nodiscard]] bool has_stalled_disk() const override { return context_.has_stalled_disk(); }

  [[nodiscard]] bool is_transferring_leadership() const override {
    return core_.get_leadership() != nullptr && core_.get_leadership()->is_transferring();
  }

  [[nodiscard]] proto::ShardReport make_report() const override {
    proto::ShardReport report;
    report.set_leader_server_id(context_.get_server_id());
    *report.mutable_membership() = context_.get_committed_membership();
    for (const ServerId member_id : get_healthy_member_ids()) {
      report.add_healthy_server_ids(member_id);
    }
    report.set_copied_bytes(snapshot_sender_.get_copied_bytes());
    report.set_log_bytes(log_.get_total_bytes());
    *report.add_stores() = get_store_health();
    if (const Leadership* leadership = core_.get_leadership()) {
      for (const auto& [follower_id, follower] : leadership->get_followers()) {
        if (const auto& health = follower.get_store_health(); health && follower.is_responsive()) {
          *report.add_stores() = *health;
        }
        if (follower.has_duplicate()) {
          report.add_duplicate_server_ids(follower_id);
        }
      }
    }
    return report;
  }

  [[nodiscard]] proto::StoreHealth get_store_health() const override {
    return maintenance_.get_health();
  }

  [[nodiscard]] uint64_t get_process_id() const override { return context_.get_process_id(); }

  [[nodiscard]] std::optional<ServerId> get_leader_id() const override {
    return core_.get_leader_id();
  }

  [[nodiscard]] std::vector<ServerId> get_healthy_member_ids() const override {
    const Leadership* leadership = core_.get_leadership();
    return leadership != nullptr ? leadership->get_healthy_member_ids() : std::vector<ServerId>();
  }

  void confirm_healthy_members(std::function<void(const std::vector<ServerId>&)> on_done) override {
    CHECK(is_serving_, "confirm_healthy_members requires the leadership");
    Leadership& leadership = *core_.get_leadership();
    // The checks of one tick share an entry.
    if (!leadership.is_transferring() && !has_flush_backlog() &&
        std::exchange(probe_tick_, tick_count_) != tick_count_) {
      probe_index_ = leadership.append_batch({});
    }
    health_checks_.push_back({.round = leadership.request_round(),
                              .index = probe_index_,
                              .deadline_tick = tick_count_ + kHealthCheckTicks,
                              .on_done = std::move(on_done)});
    schedule_processing();
  }

 private:
  struct HealthCheck {
    uint64_t round = 0;
    uint64_t index = 0;
    uint64_t deadline_tick = 0;
    std::function<void(const std::vector<ServerId>&)> on_done;
  };

  // The jitter of 10% keeps members that started together from campaigning together.
  void schedule_tick() {
    const auto percent = static_cast<int64_t>(90 + (context_.generate_random_number() % 21));
    tick_timer_.start_once(kRaftTickInterval * percent / 100, [this] {
      schedule_tick();
      ++tick_count_;
      store_.advance_tick();
      detect_stalled_sync();
      core_.advance_tick();
      snapshot_sender_.advance_tick();
      maintenance_.advance_tick();
      report_lost_leadership();
      update_stall_messages();
      process_changes();
    });
  }

  [[nodiscard]] bool has_flush_backlog() const {
    return compactor_.has_flush_backlog(log_.get_last_index());
  }

  void detect_stalled_sync() {
    sync_tick_count_ = log_.is_synced() ? 0 : sync_tick_count_ + 1;
    compactor_.advance_tick();
    const bool is_stalled =
        sync_tick_count_ >= kSyncStallTicks ||
        (compactor_.get_flush_tick_count() >= kSyncStallTicks && has_flush_backlog());
    if (is_stalled && !context_.has_stalled_disk()) {
      PROBE("raft.sync_stalled");
      spdlog::warn("shard_id={} server_id={}: a write to the disk has not finished for {} s",
                   context_.get_options().shard_id, context_.get_server_id(),
                   kSyncStallTicks * kRaftTickInterval / std::chrono::seconds(1));
    }
    context_.set_sync_stalled(is_stalled);
  }

  void schedule_processing() {
    if (!std::exchange(is_processing_scheduled_, true)) {
      runtime_.post_task(lifetime_.guard_callback([this] {
        is_processing_scheduled_ = false;
        process_changes();
      }));
    }
  }

  // Messages and the sync start before the store is written, and run in parallel with it.
  void process_changes() {
    Leadership* leadership = core_.get_leadership();
    if (leadership != nullptr && !snapshot_sender_.needs_write_pause()) {
      proposals_.submit_proposals(*leadership, [this] { return has_flush_backlog(); });
    }
    context_.set_store_backlogged(store_.is_backlogged() ||
                                  compactor_.has_flush_backlog(store_.get_submitted_index()));
    core_.send_messages();
    if (leadership != nullptr && !context_.is_halted() && leadership->may_send_entries()) {
      schedule_processing();
    }
    snapshot_sender_.update_transfers(leadership);
    maintenance_.continue_work();
    compactor_.compact_log(leadership);
    perform_effects();
    apply_batches();
  }

  void perform_effects() {
    RaftEffects effects = context_.take_effects();
    if (log_.needs_sync() || (!log_.is_synced() && !effects.messages_after_sync.empty())) {
      log_.begin_sync();
      records_.sync_records(lifetime_.guard_callback(
          [this, messages = std::exchange(effects.messages_after_sync, {})]() mutable {
            log_.finish_sync();
            sync_tick_count_ = 0;
            send_messages(messages);
            schedule_processing();
          }));
    }
    send_messages(effects.messages);
    send_messages(effects.messages_after_sync);
  }

  void send_messages(std::vector<OutgoingRaftMessage>& messages) {
    for (OutgoingRaftMessage& outgoing : messages) {
      context_.set_sender_fields(outgoing.message);
      callbacks_.send_message(outgoing.destination, std::move(outgoing.message));
    }
  }

  void update_stall_messages() {
    if (!callbacks_.set_stall_messages) {
      return;
    }
    std::map<ServerId, proto::RaftMessage> messages;
    if (const Leadership* leadership = core_.get_leadership()) {
      for (const auto& [follower_id, follower] : leadership->get_followers()) {
        proto::RaftMessage& message = messages[follower_id];
        message.set_term(context_.get_term());
        message.mutable_keepalive();
        context_.set_sender_fields(message);
      }
    }
    callbacks_.set_stall_messages(messages);
  }

  void apply_batches() {
    const uint64_t start_index = store_.get_submitted_index();
    const uint64_t limit_bytes = kFragmentsPerApplyTask * context_.get_options().fragment_bytes;
    while (const std::optional<uint64_t> index = store_.find_committed_batch_end()) {
      if (log_.get_range_bytes(start_index, store_.get_submitted_index()) >= limit_bytes) {
        schedule_processing();
        break;
      }
      std::optional<proto::WriteBatch> batch = proposals_.take_batch(*index);
      if (!batch) {
        batch = store_.read_batch(store_.get_submitted_index(), *index);
      }
      if (batch) {
        store_.apply_batch(std::move(*batch), log_.get_position(*index),
                           [this] { handle_applied_batch(); });
      }
    }
    report_progress();
  }

  void handle_applied_batch() {
    if (callbacks_.on_batch_applied) {
      callbacks_.on_batch_applied();
    }
    schedule_processing();
  }

  // An old repair or its copy may lack records. Its member leads only to pass its log on, unless
  // no other member can take over.
  [[nodiscard]] bool may_begin_serving(const Leadership& leadership) {
    const storage::DamageRegistry& damage = store_.get_damage();
    return !damage.lacks_required_key() &&
           (!storage::needs_reference(damage.get_origin()) || !leadership.has_possible_successor());
  }

  void report_progress() {
    const Leadership* leadership = core_.get_leadership();
    const LogPosition applied = context_.get_applied_position();
    if (leadership == nullptr || applied.term != context_.get_term() ||
        (!is_serving_ && !may_begin_serving(*leadership))) {
      return;
    }
    if (!std::exchange(is_serving_, true)) {
      spdlog::info("shard_id={} server_id={}: leading term={}", context_.get_options().shard_id,
                   context_.get_server_id(), applied.term);
      update_stall_messages();
      callbacks_.on_leadership_acquired(applied.term);
    }
    proposals_.finish_proposals(store_.get_submitted_index(), applied.index,
                                leadership->get_confirmed_round());
    finish_health_checks(*leadership);
  }

  void finish_health_checks(const Leadership& leadership) {
    while (!health_checks_.empty()) {
      const HealthCheck& check = health_checks_.front();
      std::vector<ServerId> member_ids = leadership.get_healthy_member_ids();
      const size_t silent_count = std::erase_if(member_ids, [&](ServerId member_id) {
        if (member_id == context_.get_server_id()) {
          return log_.get_durable_index() < check.index;
        }
        const FollowerProgress& follower = leadership.get_followers().at(member_id);
        return follower.get_acknowledged_round() < check.round ||
               follower.get_durable_index() < check.index;
      });
      if (silent_count != 0 && tick_count_ < check.deadline_tick) {
        return;
      }
      std::erase_if(member_ids, [this](ServerId member_id) {
        return contains_server(get_committed_membership().absent_ids(), member_id);
      });
      check.on_done(member_ids);
      health_checks_.pop_front();
    }
  }

  // Runs after every input of the core. No single input both ends and begins a leadership.
  void report_lost_leadership() {
    if (is_serving_ && core_.get_leadership() == nullptr) {
      is_serving_ = false;
      proposals_ = {};
      health_checks_.clear();
      probe_index_ = 0;
      probe_tick_.reset();
      update_stall_messages();
      callbacks_.on_leadership_lost();
    }
  }

  Runtime& runtime_;
  storage::AppendLog& records_;
  Callbacks callbacks_;
  RaftLog log_;
  RaftContext context_;
  ReplicatedStore store_;
  RaftCore core_;
  LogCompactor compactor_;
  SnapshotSender snapshot_sender_;
  SnapshotReceiver snapshot_receiver_;
  StoreMaintenance maintenance_;
  ProposalQueue proposals_;
  std::deque<HealthCheck> health_checks_;
  uint64_t probe_index_ = 0;  // The entry of the latest health check.
  std::optional<uint64_t> probe_tick_;
  uint64_t tick_count_ = 0;
  uint64_t sync_tick_count_ = 0;  // For which the log has waited without a finished sync.
  bool is_serving_ = false;       // Between on_leadership_acquired and on_leadership_lost.
  bool is_processing_scheduled_ = false;
  Timer tick_timer_;
  Lifetime lifetime_;
};

}  // namespace

bool is_bulk_message(const proto::RaftMessage& message) {
  const proto::RaftAppendRequest& request = message.append_request();
  return message.has_snapshot_chunk() || !request.entries().empty() || request.follows_entries();
}

std::unique_ptr<Replica> make_replica(Runtime& runtime, storage::AppendLog& log,
                                      storage::KeyValueStore& store, ReplicaOptions options,
                                      Replica::Callbacks callbacks) {
  return std::make_unique<RaftReplica>(runtime, log, store, std::move(options),
                                       std::move(callbacks));
}

}  // namespace epochfs::raft
