#include "client/session_life_cycle.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <span>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/probe.h"
#include "client/epoch/discard_report.h"
#include "model/cluster_map.h"
#include "proto/message.pb.h"

namespace epochfs::client {
namespace {

constexpr size_t kMaxLoggedPathCount = 100;
constexpr const char* kExpiryReason = "the session's lease expired";

// Returns nothing if `lost` has changed no permissions or links. A directory whose permissions were
// only tightened is left out, because a revocation detaches the mounts beneath it.
std::optional<absl::btree_set<InodeId>> select_revoked_objects(
    const proto::ChangeSet& lost, const absl::btree_set<InodeId>& granted_directory_ids) {
  bool has_access_change = false;
  // These include unchanged ancestors that a process could reach by "..".
  absl::btree_set<InodeId> inode_ids = granted_directory_ids;
  for (const proto::ObjectChange& change : lost.objects()) {
    if (!change.has_access()) {
      continue;
    }
    if (!change.has_expected_version()) {
      inode_ids.erase(change.inode_id());  // It no longer exists.
      continue;
    }
    has_access_change = true;
    if (change.access().type() != proto::FILE_TYPE_DIRECTORY) {
      inode_ids.insert(change.inode_id());
    }
  }
  return has_access_change || !inode_ids.empty() ? std::optional(std::move(inode_ids))
                                                 : std::nullopt;
}

}  // namespace

SessionLifeCycle::SessionLifeCycle(Runtime& runtime, ClientOptions options,
                                   ClientCallbacks callbacks,
                                   std::unique_ptr<disk_cache::DiskCache> disk_cache,
                                   const ReferenceTable& references)
    : runtime_(runtime),
      options_(std::move(options)),
      callbacks_(std::move(callbacks)),
      disk_cache_(std::move(disk_cache)),
      references_(references),
      operations_(runtime, gate_) {
  open_session();
}

bool SessionLifeCycle::may_discard_affect_descriptor(InodeId inode_id, bool is_writable) const {
  return history_loss_ || !gate_.discarded_changes || lost_page_file_ids_.contains(inode_id) ||
         gate_.discarded_changes->may_affect_descriptor(inode_id, is_writable);
}

std::optional<DiscardedEpochs> SessionLifeCycle::acknowledge_discarded_epochs() {
  lost_page_file_ids_.clear();
  if (!history_loss_) {
    gate_.discarded_changes.reset();
  }
  return std::exchange(discarded_, std::nullopt);
}

ClientStatus SessionLifeCycle::get_status() const {
  ClientStatus status;
  status.blocked_operation_count = operations_.get_waiting_count();
  status.operation_count = operations_.get_operation_count();
  status.cache_miss_count = operations_.get_miss_count();
  status.lease_request_count = counters_.lease_request_count;
  status.recall_count = counters_.recall_count;
  status.home_shard_move_count = counters_.home_shard_move_count;
  status.block_request_count = counters_.block_request_count;
  status.store_discard_count = store_discard_count_;
  status.prefetch = counters_.prefetch;
  status.prefetch.wait_duration = operations_.get_miss_duration();
  status.wan_omitted_bytes = counters_.omitted_bytes;
  status.decoding_error_count = counters_.decoding_error_count;
  status.wan_sent_bytes = counters_.ended_sent_bytes;
  status.wan_received_bytes = counters_.ended_received_bytes;
  status.is_suspended = is_suspended_;
  status.history_loss = history_loss_;
  if (gate_.call_error && gate_.call_error->code == std::errc::permission_denied) {
    status.revocation = gate_.call_error->message;
  }
  status.discarded = discarded_;
  if (previous_session_) {
    status.previous_session = previous_session_->get_outcome();
  }
  if (session_) {
    session_->add_status(status);
    status.session_age_ms = static_cast<uint64_t>((runtime_.get_time() - session_start_time_) /
                                                  std::chrono::milliseconds(1));
  } else if (opener_) {
    status.connection_error = opener_->get_connection_error();
  }
  return status;
}

void SessionLifeCycle::shut_down(std::function<void(Result<void>)> on_done) {
  CHECK(!gate_.is_shutting_down);
  gate_.is_shutting_down = true;
  on_shut_down_ = std::move(on_done);
  operations_.run_operation([this](Operation& operation) {
    const Result<void> result = operation.flush_mutations();
    if (result || result.error().code != kWouldBlock) {
      runtime_.post_task(lifetime_.guard_callback([this] { close_last_session(); }));
    }
  });
}

Client::OperationId SessionLifeCycle::run_operation(Client::Attempt attempt) {
  const Client::OperationId operation_id = operations_.run_operation(std::move(attempt));
  if (operation_id != 0) {
    end_suspension();
  }
  return operation_id;
}

SessionSuspender::Handlers SessionLifeCycle::make_suspender_handlers() {
  return {.list_open_files = [this] { return list_open_files(); },
          .stop_sessions = [this] { stop_sessions(); },
          .on_resumed =
              [this] {
                end_suspension();
                release_retained_files();
              }};
}

// The kernel opens no descriptor for O_PATH or a working directory, but forgets each other orphan.
std::vector<InodeId> SessionLifeCycle::list_open_files() const {
  std::vector<InodeId> inode_ids;
  for (const auto& [inode_id, count] : references_) {
    const Inode* inode = session_->cache.peek_inode(inode_id);
    if (callbacks_.upper_cache == nullptr || !options_.knows_open_files ||
        callbacks_.upper_cache->is_file_open(inode_id) ||
        (inode != nullptr && inode->is_orphan()) ||
        session_->relinquisher.is_reported_orphan(inode_id) ||
        retainer_.may_be_retained(inode_id)) {
      inode_ids.push_back(inode_id);
    }
  }
  return inode_ids;
}

void SessionLifeCycle::stop_sessions() {
  is_suspended_ = true;
  if (session_) {
    close_session("the client was suspended");
  } else if (std::exchange(opener_, nullptr) != nullptr) {
    is_open_postponed_ = true;
  }
}

void SessionLifeCycle::end_suspension() {
  is_suspended_ = false;
  if (std::exchange(is_open_postponed_, false) && !gate_.is_shutting_down && !history_loss_) {
    open_session();
  }
}

void SessionLifeCycle::release_retained_files() {
  if (!suspender_.is_sleep_expected() && open_file_leaser_ &&
      open_file_leaser_->has_leased_files() && !end_reason_) {
    retainer_.release_files(*session_);
  }
}

bool SessionLifeCycle::is_unused() const {
  return operations_.get_waiting_count() == 0 &&
         (callbacks_.has_open_files ? !callbacks_.has_open_files() : references_.empty());
}

void SessionLifeCycle::open_session() {
  if (is_suspended_) {
    is_open_postponed_ = true;
    return;
  }
  opener_ = std::make_unique<SessionOpener>(
      runtime_, options_, cluster_map_,
      [this](OpenedSession opened) { start_session(std::move(opened)); },
      [this](const Error& error) { handle_refusal(error); },
      std::bind_front(&SessionLifeCycle::handle_history_loss, this));
}

void SessionLifeCycle::handle_refusal(const Error& error) {
  // A revocation is final, so no call waits for a session.
  if (error.code == static_cast<std::errc>(EKEYREVOKED)) {
    gate_.call_error = {std::errc::permission_denied, error.message};
    operations_.retry_operations();
  }
  if (callbacks_.on_session_refused) {
    callbacks_.on_session_refused(error);
  }
}

void SessionLifeCycle::start_session(OpenedSession opened) {
  opener_.reset();
  const SessionId session_id = opened.session_id;
  spdlog::info("opened session_id={} on shard_id={}", session_id, get_shard_id(session_id));
  if (const SessionId previous_id = std::exchange(options_.previous_session_id, 0);
      previous_id != 0 &&
      std::cmp_less(get_shard_id(previous_id), opened.cluster_map.shards_size())) {
    previous_session_ = std::make_unique<SessionWatcher>(runtime_, opened.cluster_map, previous_id);
  }
  cluster_map_ = opened.cluster_map;
  end_reason_.reset();
  is_epoch_rejected_ = false;
  is_recovery_cancelled_ = false;
  verifier_.start_session(opened, [this] { return session_->lease.is_valid(); });
  if (opened.server_time_ns) {
    clock_.record_sample(opened.request_time, *opened.server_time_ns);
  }
  session_ = std::make_unique<Session>(make_environment(), std::move(opened));
  session_start_time_ = runtime_.get_time();
  session_->context.may_become_idle = [this] {
    return options_.knows_open_files && is_unused() && !session_->find_loss_at_end();
  };
  session_->context.invalidate_upper_cache = [this] {
    if (callbacks_.upper_cache != nullptr) {
      // kAllKeys would report the end of the session.
      callbacks_.upper_cache->invalidate_ranges({{{kRootInodeId, 0}, kAllKeys.end}}, [] {});
    }
  };
  gate_.session = session_.get();
  may_reclaim_locks_ = has_format_version(cluster_map_, kLockReclaimFormatVersion);
  lock_reclaimer_.start_reclaim(*session_);
  if (!options_.home_shard_id) {
    mover_.emplace(*session_, count_open_shards(cluster_map_), make_mover_handlers());
  }
  std::vector<InodeId> open_file_ids = list_open_files();
  if (callbacks_.upper_cache == nullptr) {
    std::erase_if(open_file_ids,
                  [this](InodeId inode_id) { return !retainer_.may_be_retained(inode_id); });
  }
  open_file_leaser_.emplace(runtime_, operations_, std::move(open_file_ids), callbacks_.upper_cache,
                            options_.knows_open_files, [this] { release_retained_files(); });
  release_retained_files();
  if (callbacks_.on_session_opened) {
    callbacks_.on_session_opened(session_id);
  }
  operations_.retry_operations();
  if (gate_.is_shutting_down) {
    runtime_.post_task(session_lifetime_.guard_callback([this] { close_last_session(); }));
  }
}

SessionEnvironment SessionLifeCycle::make_environment() {
  return {
      .runtime = runtime_,
      .options = options_,
      .counters = counters_,
      .clock = clock_,
      .references = references_,
      .paths = paths_,
      .disk_cache = disk_cache_.get(),
      .upper_cache = callbacks_.upper_cache,
      .retry_operations = [this] { operations_.resume_operations(); },
      .retry_all_operations = [this] { operations_.retry_operations(); },
      .is_object_needed =
          [this](InodeId inode_id) { return operations_.is_object_needed(inode_id); },
      .should_defer_recall =
          [this](ShardId shard_id, const proto::Recall& recall) {
            return operations_.should_defer_recall(shard_id, recall);
          },
      .on_inactive = [this](const proto::SessionState& state) { handle_inactive_session(state); },
      .on_epoch_rejected =
          [this](const std::string& reason) {
            is_epoch_rejected_ = true;
            close_session("an epoch was rejected: " + reason);
          },
      .on_credential_revoked =
          [this] {
            runtime_.post_task(session_lifetime_.guard_callback(
                [this] { close_session("its credential was revoked"); }));
          },
      .on_newer_map =
          [this](const proto::ClusterMap& map) {
            cluster_map_ = map;
            if (mover_) {
              mover_->update_shard_count(count_open_shards(map));
            }
          },
      .run_after_pending_unlocks = callbacks_.run_after_pending_unlocks,
      .is_process_waiting = callbacks_.is_process_waiting,
  };
}

HomeShardMover::Handlers SessionLifeCycle::make_mover_handlers() {
  return {.is_unused = [this] { return is_unused(); },
          .close_session = [this] { close_session("it moved to another home shard"); }};
}

void SessionLifeCycle::close_session(std::string reason) {
  if (end_reason_) {
    return;
  }
  end_reason_ = std::move(reason);
  session_->is_closing = true;
  may_reclaim_locks_ = false;
  session_->lease.invalidate_lease();
  send_close_request();
}

// The upper cache goes first, because closing frees the leases that it relies on.
void SessionLifeCycle::send_close_request() {
  invalidate_upper_cache(session_lifetime_.guard_callback([this] {
    proto::Message request;
    request.mutable_close_session()->set_session_id(session_->context.session_id);
    request.mutable_close_session()->set_last_returned_sequence(
        session_->pipeline.get_last_returned_sequence());
    session_->link->send_request(std::move(request), Channel::kControl,
                                 [](const proto::Message&) {});
  }));
}

void SessionLifeCycle::handle_inactive_session(const proto::SessionState& state) {
  session_->lease.invalidate_lease();
  session_->pipeline.seal_epoch();
  if (state.has_rejected_epoch()) {
    end_reason_ = end_reason_.value_or("its recovery rejected an epoch");
  } else if (state.is_evicted()) {
    end_reason_ = "the session was evicted";
  }
  if (state.needs_epochs()) {
    session_->supplier.send_epochs(state.committed_sequence());
  }
  // The recovery need not wait for edges that can hold no uncommitted mutation.
  if (state.phase() == proto::SESSION_PHASE_RECOVERING &&
      session_->pipeline.get_last_returned_sequence() <= state.committed_sequence() &&
      !std::exchange(is_recovery_cancelled_, true)) {
    send_close_request();
  }
  // A pending mutation returns only once the shards have applied it. The renewals poll for that.
  const bool awaits_parts = state.has_unapplied_parts() && !session_->pending_mutations.is_empty();
  if (state.phase() != proto::SESSION_PHASE_RECOVERING && !awaits_parts) {
    runtime_.post_task(session_lifetime_.guard_callback([this, state] { end_session(state); }));
  }
}

void SessionLifeCycle::end_session(const proto::SessionState& state) {
  EpochPipeline& pipeline = session_->pipeline;
  pipeline.seal_epoch();
  const Sequence committed_sequence =
      std::max(state.committed_sequence(), pipeline.get_committed_sequence());
  session_->pending_mutations.record_final_sequences(
      state.has_expiry_sequence() ? state.expiry_sequence() : committed_sequence,
      committed_sequence);
  // Repeating a pending mutation is wrong if its outcome is forgotten, and futile if it is invalid.
  const bool may_repeat = state.phase() == proto::SESSION_PHASE_ENDED && !is_epoch_rejected_;
  if ((may_repeat ? pipeline.get_last_observable_sequence() : pipeline.get_last_user_sequence()) >
      committed_sequence) {
    if (state.is_evicted()) {
      end_reason_ = end_reason_.value_or(kExpiryReason) +
                    "; `epochfs admin export` retrieves what it had saved";
    }
    record_discarded_epochs(committed_sequence);
  } else if (!gate_.is_shutting_down) {
    PROBE("client.session_ended_without_loss");
    spdlog::log(end_reason_ ? spdlog::level::info : spdlog::level::warn,
                "session_id={} ended with nothing lost: {}", session_->context.session_id,
                end_reason_.value_or("its lease expired"));
  }
  release_session(committed_sequence);
}

void SessionLifeCycle::handle_history_loss(const std::string& reason) {
  if (history_loss_) {
    return;
  }
  PROBE("client.history_lost");
  may_reclaim_locks_ = false;
  history_loss_ = reason + ". Unmount the file system and mount it again";
  spdlog::error("every call fails from now on: {}", *history_loss_);
  gate_.call_error = {std::errc::io_error, *history_loss_};
  gate_.discarded_changes.emplace(proto::ChangeSet(), *history_loss_);
  ++discard_count_;
  if (session_) {
    session_->lease.invalidate_lease();
  }
  runtime_.post_task(lifetime_.guard_callback([this] {
    opener_.reset();
    if (session_) {
      release_session(/*committed_sequence=*/0);
    } else {
      operations_.retry_operations();
    }
  }));
}

void SessionLifeCycle::release_session(Sequence committed_sequence) {
  session_->acquirer.get_working_set().store_records();
  session_->blocks.end_session(committed_sequence);
  verifier_.end_session(*session_->link, cluster_map_);
  lock_reclaimer_.suspend_locks(*session_);
  if (!may_reclaim_locks_ && !gate_.is_shutting_down) {
    lock_reclaimer_.abandon_locks();
  }
  counters_.ended_sent_bytes += session_->link->get_sent_bytes();
  counters_.ended_received_bytes += session_->link->get_received_bytes();
  session_lifetime_.cancel_callbacks();
  gate_.session = nullptr;
  mover_.reset();
  open_file_leaser_.reset();
  session_.reset();
  operations_.reset_states(/*repeats_mutations=*/!is_epoch_rejected_);
  if (gate_.is_shutting_down) {
    suspender_.handle_session_end();
    finish_shutdown();
    return;
  }
  operations_.retry_operations();
  suspender_.handle_session_end();
  invalidate_upper_cache(lifetime_.guard_callback([this] {
    if (const auto inode_ids = std::exchange(discarded_access_ids_, std::nullopt);
        inode_ids && callbacks_.on_access_discarded) {
      callbacks_.on_access_discarded(*inode_ids);
    }
    if (const auto inode_ids = std::exchange(discarded_change_ids_, {});
        !inode_ids.empty() && callbacks_.on_changes_discarded) {
      callbacks_.on_changes_discarded(inode_ids);
    }
    if (!gate_.is_shutting_down && !history_loss_) {
      open_session();
    }
  }));
}

void SessionLifeCycle::record_discarded_epochs(Sequence committed_sequence) {
  PROBE("client.epochs_discarded");
  may_reclaim_locks_ = false;
  const Backlog& backlog = session_->pipeline.get_backlog();
  const auto first_epoch = backlog.find_epoch_after(committed_sequence);
  const proto::ChangeSet lost = fold_epochs(first_epoch, backlog.get_epochs().end());
  DiscardedEpochs report = describe_discarded_epochs(lost, session_->cache);
  report.epoch_count = static_cast<uint64_t>(backlog.get_epochs().end() - first_epoch);
  report.session_id = session_->context.session_id;
  report.reason = end_reason_.value_or(kExpiryReason);
  const std::string message = fmt::format(
      "discarded {} epochs (sequences {} to {} of session_id={}): {}", report.epoch_count,
      report.first_sequence, report.last_sequence, report.session_id, report.reason);
  spdlog::error("{}; first paths: {}", message,
                std::span(report.paths).first(std::min(report.paths.size(), kMaxLoggedPathCount)));
  gate_.discarded_changes.emplace(lost, message);
  discarded_access_ids_ = select_revoked_objects(
      lost, session_->access_grants.list_directories_after(committed_sequence));
  for (const proto::ObjectChange& change : lost.objects()) {
    if (change.has_expected_version() && references_.contains(change.inode_id())) {
      discarded_change_ids_.insert(change.inode_id());
    }
  }
  discarded_ = std::move(report);
  ++discard_count_;
}

// The store that was lost may have erased a secret, so later mutations must fail as after a
// discard.
void SessionLifeCycle::report_lost_pages(InodeId inode_id, const std::optional<Error>& error) {
  // The next session opens only after all pages are dropped. Until then the error is a consequence.
  const std::string reason = error && session_ ? "their write-back failed: " + error->message
                                               : end_reason_.value_or(kExpiryReason);
  const std::string path = fmt::format("<inode {}>", inode_id);
  lost_page_file_ids_.insert(inode_id);
  if (!discarded_) {
    ++store_discard_count_;
    discarded_ = {.reason = reason};
    gate_.discarded_changes.emplace(proto::ChangeSet(),
                                    "discarded stores to shared mappings: " + reason);
  }
  if (std::ranges::count(discarded_->paths, path) == 0) {
    spdlog::error("discarded the stores to a shared mapping of inode_id={}: {}", inode_id, reason);
    discarded_->paths.push_back(path);
  }
  may_reclaim_locks_ = false;
  lock_reclaimer_.abandon_locks();  // The start of the next session retries the operations.
}

void SessionLifeCycle::invalidate_upper_cache(Task on_done) {
  if (callbacks_.upper_cache == nullptr) {
    runtime_.post_task(std::move(on_done));
  } else {
    callbacks_.upper_cache->invalidate_ranges({kAllKeys}, std::move(on_done));
  }
}

void SessionLifeCycle::close_last_session() {
  if (session_) {
    retainer_.release_files(*session_);
    session_->publisher.flush_files([this] { close_session("the client shut down"); });
  } else if (!retainer_.has_retentions() || gate_.call_error) {
    finish_shutdown();
  } else if (!opener_) {
    is_suspended_ = false;
    open_session();
  }
}

// `on_shut_down_` may destroy the client.
void SessionLifeCycle::finish_shutdown() {
  if (!on_shut_down_) {
    return;
  }
  opener_.reset();
  gate_.call_error = {std::errc::not_connected, "the client has shut down"};
  operations_.retry_operations();
  Task report_result =
      std::bind_front(std::exchange(on_shut_down_, nullptr), gate_.check_nothing_discarded());
  if (disk_cache_) {
    disk_cache_->flush_writes(std::move(report_result));
  } else {
    report_result();
  }
}

}  // namespace epochfs::client
