#include "client/client.h"

#include <absl/container/btree_set.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <cerrno>
#include <list>
#include <span>
#include <utility>

#include "base/check.h"
#include "base/lifetime.h"
#include "base/probe.h"
#include "client/check/file_system_check.h"
#include "client/epoch/discard_report.h"
#include "client/link/reply_error.h"
#include "client/link/session_watcher.h"
#include "client/operation/operation_queue.h"
#include "client/session.h"

namespace epochfs {
namespace {

constexpr Duration kClusterStatusTimeout = std::chrono::seconds(5);
constexpr size_t kMaxLoggedPathCount = 100;

// Owns the successive sessions, and what outlives them: operations, references and errors.
class SessionClient final : public Client {
 public:
  SessionClient(Runtime& runtime, ClientOptions options, ClientCallbacks callbacks,
                std::unique_ptr<DiskCache> disk_cache)
      : runtime_(runtime),
        options_(std::move(options)),
        callbacks_(std::move(callbacks)),
        disk_cache_(std::move(disk_cache)),
        operations_(runtime, gate_) {
    open_session();
  }

  OperationId run_operation(Attempt attempt) override {
    return operations_.run_operation(std::move(attempt));
  }

  bool cancel_operation(OperationId operation_id) override {
    return operations_.cancel_operation(operation_id);
  }

  void add_reference(InodeId inode_id) override { ++references_[inode_id]; }

  void drop_references(InodeId inode_id, uint64_t count) override {
    const auto reference = references_.find(inode_id);
    CHECK(reference != references_.end() && reference->second >= count, "inode_id={}", inode_id);
    reference->second -= count;
    if (reference->second == 0) {
      references_.erase(reference);
      if (session_) {
        session_->relinquisher.release_object(inode_id);
        session_->locks.release_object(inode_id);
      }
    }
  }

  Result<void> unlock_range(const FileLock& lock) override {
    return session_ ? session_->locks.unlock_range(lock) : Result<void>();
  }

  void unlock_file_handle(InodeId inode_id, uint64_t file_handle) override {
    lost_lock_handles_.erase(file_handle);
    if (session_) {
      session_->locks.unlock_file_handle(inode_id, file_handle);
    }
  }

  [[nodiscard]] bool has_lost_lock(uint64_t file_handle) const override {
    return lost_lock_handles_.contains(file_handle);
  }

  [[nodiscard]] bool is_lock_target(const LockTarget& target) const override {
    return session_ && session_->locks.has_target(target);
  }

  [[nodiscard]] Duration get_remaining_lease_duration() const override {
    return session_ ? session_->lease.get_remaining_duration() : Duration::zero();
  }

  [[nodiscard]] uint64_t get_discard_count() const override { return discard_count_; }

  std::optional<DiscardedEpochs> acknowledge_discarded_epochs() override {
    gate_.save_error.reset();
    return std::exchange(discarded_, std::nullopt);
  }

  [[nodiscard]] ClientStatus get_status() const override {
    ClientStatus status;
    status.blocked_operation_count = operations_.get_waiting_count();
    status.operation_count = operations_.get_operation_count();
    status.cache_miss_count = operations_.get_miss_count();
    status.lease_request_count = counters_.lease_request_count;
    status.recall_count = counters_.recall_count;
    status.block_request_count = counters_.block_request_count;
    status.wan_sent_bytes = counters_.ended_sent_bytes;
    status.wan_received_bytes = counters_.ended_received_bytes;
    status.discarded = discarded_;
    if (previous_session_) {
      status.previous_session = previous_session_->get_outcome();
    }
    if (session_) {
      session_->add_status(status);
    } else if (opener_) {
      status.connection_error = opener_->get_connection_error();
    }
    return status;
  }

  void get_cluster_status(
      std::function<void(Result<proto::ClusterStatusReply>)> on_reply) override {
    // The reply and the timeout race; the first one takes the callback.
    auto complete = [callback = std::make_shared<decltype(on_reply)>(std::move(on_reply))](
                        Result<proto::ClusterStatusReply> result) {
      if (*callback) {
        std::exchange(*callback, nullptr)(std::move(result));
      }
    };
    runtime_.start_timer(
        session_ ? kClusterStatusTimeout : Duration::zero(), lifetime_.guard_callback([complete] {
          complete(make_error(std::errc::timed_out, "the coordinator does not answer"));
        }));
    if (!session_) {
      return;
    }
    proto::Message request;
    request.mutable_cluster_status_request()->set_include_waiters(true);
    session_->link->send_request(
        std::move(request), Channel::kControl, [complete](const proto::Message& reply) {
          complete(reply.has_cluster_status_reply()
                       ? Result<proto::ClusterStatusReply>(reply.cluster_status_reply())
                       : tl::unexpected(get_reply_error(reply)));
        });
  }

  void check_file_system(std::function<void(Result<CheckReport>)> on_done) override {
    if (cluster_map_.shards().empty()) {
      runtime_.post_task([on_done = std::move(on_done)] {
        on_done(make_error(std::errc::not_connected, "no session was opened yet"));
      });
      return;
    }
    const auto check = checks_.emplace(checks_.end());
    *check = std::make_unique<FileSystemCheck>(
        runtime_, cluster_map_,
        [this, check, on_done = std::move(on_done)](Result<CheckReport> report) {
          checks_.erase(check);
          on_done(std::move(report));
        });
  }

  void shut_down(std::function<void(Result<void>)> on_done) override {
    CHECK(!gate_.is_shutting_down);
    gate_.is_shutting_down = true;
    on_shut_down_ = std::move(on_done);
    run_operation([this](Operation& operation) {
      const Result<void> result = operation.flush_mutations();
      if (result || result.error().code != kWouldBlock) {
        runtime_.post_task(lifetime_.guard_callback([this] {
          if (session_) {
            close_session("the client shut down");
          } else {
            finish_shutdown();
          }
        }));
      }
    });
  }

 private:
  void open_session() {
    opener_ = std::make_unique<SessionOpener>(
        runtime_, options_, [this](OpenedSession opened) { start_session(std::move(opened)); },
        [this](const Error& error) { handle_refusal(error); });
  }

  void handle_refusal(const Error& error) {
    // A revocation is final, so no call waits for a session.
    if (error.code == static_cast<std::errc>(EKEYREVOKED)) {
      gate_.call_error = {std::errc::permission_denied, error.message};
      operations_.retry_operations();
    }
    if (callbacks_.on_session_refused) {
      callbacks_.on_session_refused(error);
    }
  }

  void start_session(OpenedSession opened) {
    opener_.reset();
    const SessionId session_id = opened.session_id;
    spdlog::info("opened session_id={} on shard_id={}", session_id, get_shard_id(session_id));
    if (const SessionId previous_id = std::exchange(options_.previous_session_id, 0);
        previous_id != 0 &&
        std::cmp_less(get_shard_id(previous_id), opened.cluster_map.shards_size())) {
      previous_session_ =
          std::make_unique<SessionWatcher>(runtime_, opened.cluster_map, previous_id);
    }
    cluster_map_ = opened.cluster_map;
    end_reason_.reset();
    session_ = std::make_unique<Session>(
        SessionEnvironment{
            .runtime = runtime_,
            .options = options_,
            .counters = counters_,
            .references = references_,
            .disk_cache = disk_cache_.get(),
            .upper_cache = callbacks_.upper_cache,
            .retry_operations = [this] { operations_.retry_operations(); },
            .should_defer_recall =
                [this](ShardId shard_id, const proto::Recall& recall) {
                  return operations_.should_defer_recall(shard_id, recall);
                },
            .on_inactive =
                [this](const proto::SessionState& state) { handle_inactive_session(state); },
            .on_epoch_rejected =
                [this](const std::string& reason) {
                  close_session("an epoch was rejected: " + reason);
                },
        },
        std::move(opened));
    gate_.session = session_.get();
    if (callbacks_.on_session_opened) {
      callbacks_.on_session_opened(session_id);
    }
    operations_.retry_operations();
  }

  // The upper cache goes first, because closing frees the leases that it relies on.
  void close_session(std::string reason) {
    if (end_reason_) {
      return;
    }
    end_reason_ = std::move(reason);
    session_->lease.invalidate_lease();
    invalidate_upper_cache(session_lifetime_.guard_callback([this] {
      proto::Message request;
      request.mutable_close_session()->set_session_id(session_->context.session_id);
      session_->link->send_request(std::move(request), Channel::kControl,
                                   [](const proto::Message&) {});
    }));
  }

  void handle_inactive_session(const proto::SessionState& state) {
    session_->lease.invalidate_lease();
    session_->pipeline.seal_epoch();
    if (state.is_evicted()) {
      end_reason_ = "the session was evicted; `epochfs admin export` retrieves what it had saved";
    }
    if (state.phase() != proto::SESSION_PHASE_RECOVERING) {
      runtime_.post_task(session_lifetime_.guard_callback(
          [this, sequence = state.committed_sequence()] { end_session(sequence); }));
    }
  }

  void end_session(Sequence committed_sequence) {
    session_->pipeline.seal_epoch();
    committed_sequence = std::max(committed_sequence, session_->pipeline.get_committed_sequence());
    if (session_->pipeline.get_last_user_sequence() > committed_sequence) {
      record_discarded_epochs(committed_sequence);
    } else if (!gate_.is_shutting_down) {
      PROBE("client.session_ended_without_loss");
      spdlog::warn("session_id={} expired with nothing lost", session_->context.session_id);
    }
    record_lost_locks();
    counters_.ended_sent_bytes += session_->link->get_sent_bytes();
    counters_.ended_received_bytes += session_->link->get_received_bytes();
    session_lifetime_.cancel_callbacks();
    gate_.session = nullptr;
    session_.reset();
    operations_.reset_states();
    if (gate_.is_shutting_down) {
      finish_shutdown();
      return;
    }
    operations_.retry_operations();
    invalidate_upper_cache(lifetime_.guard_callback([this] {
      if (!gate_.is_shutting_down) {
        open_session();
      }
    }));
  }

  void record_discarded_epochs(Sequence committed_sequence) {
    PROBE("client.epochs_discarded");
    DiscardedEpochs report = describe_discarded_epochs(session_->pipeline.get_backlog(),
                                                       committed_sequence, session_->cache);
    report.session_id = session_->context.session_id;
    report.reason = end_reason_.value_or("the session's lease expired");
    const std::string message = fmt::format(
        "discarded {} epochs (sequences {} to {} of session_id={}): {}", report.epoch_count,
        report.first_sequence, report.last_sequence, report.session_id, report.reason);
    spdlog::error(
        "{}; first paths: {}", message,
        std::span(report.paths).first(std::min(report.paths.size(), kMaxLoggedPathCount)));
    gate_.save_error = {std::errc::io_error, message};
    discarded_ = std::move(report);
    ++discard_count_;
  }

  void record_lost_locks() {
    const std::vector<uint64_t> file_handles = session_->locks.list_file_handles();
    if (!file_handles.empty() && !gate_.is_shutting_down) {
      PROBE("client.locks_lost");
      spdlog::error("lost {} file locks at the end of session_id={}", file_handles.size(),
                    session_->context.session_id);
    }
    lost_lock_handles_.insert(file_handles.begin(), file_handles.end());
  }

  void invalidate_upper_cache(Task on_done) {
    if (callbacks_.upper_cache == nullptr) {
      runtime_.post_task(std::move(on_done));
    } else {
      callbacks_.upper_cache->invalidate_ranges({kAllKeys}, std::move(on_done));
    }
  }

  // `on_shut_down_` may destroy the client.
  void finish_shutdown() {
    if (!on_shut_down_) {
      return;
    }
    opener_.reset();
    gate_.call_error = {std::errc::not_connected, "the client has shut down"};
    operations_.retry_operations();
    std::exchange(on_shut_down_,
                  nullptr)(gate_.save_error ? tl::unexpected(*gate_.save_error) : Result<void>());
  }

  Runtime& runtime_;
  ClientOptions options_;
  ClientCallbacks callbacks_;
  std::unique_ptr<DiskCache> disk_cache_;
  ClientCounters counters_;
  ReferenceTable references_;
  ClientGate gate_;
  OperationQueue operations_;
  std::unique_ptr<SessionOpener> opener_;
  std::unique_ptr<Session> session_;
  std::unique_ptr<SessionWatcher> previous_session_;
  proto::ClusterMap cluster_map_;
  std::list<std::unique_ptr<FileSystemCheck>> checks_;
  std::optional<std::string> end_reason_;  // Set once this client closes the session.
  std::optional<DiscardedEpochs> discarded_;
  uint64_t discard_count_ = 0;
  absl::btree_set<uint64_t> lost_lock_handles_;
  std::function<void(Result<void>)> on_shut_down_;
  Lifetime session_lifetime_;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<Client>> make_client(Runtime& runtime, ClientOptions options,
                                            ClientCallbacks callbacks) {
  if (options.server_addresses.empty()) {
    return make_error(std::errc::invalid_argument, "server_addresses is empty");
  }
  std::unique_ptr<DiskCache> disk_cache;
  if (!options.disk_cache_path.empty() && options.disk_cache_bytes > 0) {
    ASSIGN_OR_RETURN(disk_cache,
                     DiskCache::create_cache(options.disk_cache_path, options.disk_cache_bytes));
  }
  return std::make_unique<SessionClient>(runtime, std::move(options), std::move(callbacks),
                                         std::move(disk_cache));
}

}  // namespace epochfs
