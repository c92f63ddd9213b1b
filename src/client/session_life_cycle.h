#pragma once

#include <absl/container/btree_set.h>
#include <atomic>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/lifetime.h"
#include "client/client.h"
#include "client/home_shard_mover.h"
#include "client/link/history_verifier.h"
#include "client/link/session_watcher.h"
#include "client/lock_reclaimer.h"
#include "client/open_file_leaser.h"
#include "client/operation/operation_queue.h"
#include "client/session.h"
#include "client/session_suspender.h"

namespace epochfs::client {

// Opens a session at once, and a new one whenever a session ends. Owns what outlives the sessions:
// the waiting operations, and the record of what was lost. The methods that Client also has are
// specified there.
class SessionLifeCycle {
 public:
  // `disk_cache` may be null. `references` must outlive this object.
  SessionLifeCycle(Runtime& runtime, ClientOptions options, ClientCallbacks callbacks,
                   std::unique_ptr<disk_cache::DiskCache> disk_cache,
                   const ReferenceTable& references);

  // Null between sessions.
  [[nodiscard]] Session* get_session() const { return session_.get(); }
  [[nodiscard]] OperationQueue& get_operations() { return operations_; }
  // Of the latest session. Empty before the first one.
  [[nodiscard]] const proto::ClusterMap& get_cluster_map() const { return cluster_map_; }
  [[nodiscard]] ClientStatus get_status() const;

  void report_lost_pages(InodeId inode_id, const std::optional<Error>& error);
  [[nodiscard]] uint64_t get_discard_count() const { return discard_count_; }
  [[nodiscard]] bool may_discard_affect_descriptor(InodeId inode_id, bool is_writable) const;
  std::optional<DiscardedEpochs> acknowledge_discarded_epochs();
  [[nodiscard]] LockReclaimer& get_lock_reclaimer() { return lock_reclaimer_; }
  [[nodiscard]] const LockReclaimer& get_lock_reclaimer() const { return lock_reclaimer_; }

  Client::OperationId run_operation(Client::Attempt attempt);
  [[nodiscard]] bool is_updating_open_files() const {
    return open_file_leaser_ && open_file_leaser_->is_updating_files();
  }
  [[nodiscard]] SessionSuspender& get_suspender() { return suspender_; }
  void shut_down(std::function<void(Result<void>)> on_done);

 private:
  void open_session();
  void handle_refusal(const Error& error);
  void start_session(OpenedSession opened);
  [[nodiscard]] SessionEnvironment make_environment();
  [[nodiscard]] HomeShardMover::Handlers make_mover_handlers();
  [[nodiscard]] bool is_unused() const;
  [[nodiscard]] SessionSuspender::Handlers make_suspender_handlers();
  // Returns the referenced objects that a program may use, in ascending order.
  [[nodiscard]] std::vector<InodeId> list_open_files() const;
  void stop_sessions();
  void end_suspension();
  void release_retained_files();
  void close_session(std::string reason);
  void send_close_request();
  void handle_inactive_session(const proto::SessionState& state);
  void end_session(const proto::SessionState& state);
  // Fails every call from now on, because the ids and versions that the client and its upper cache
  // know may now denote other objects.
  void handle_history_loss(const std::string& reason);
  // Destroys the session, and opens another one unless the client has stopped.
  void release_session(Sequence committed_sequence);
  void record_discarded_epochs(Sequence committed_sequence);
  void invalidate_upper_cache(Task on_done);
  // Ends the retentions first, for which it may need a new session.
  void close_last_session();
  void finish_shutdown();

  Runtime& runtime_;
  ClientOptions options_;
  ClientCallbacks callbacks_;
  std::unique_ptr<disk_cache::DiskCache> disk_cache_;
  const ReferenceTable& references_;
  PathTable paths_{runtime_, references_};
  ClientCounters counters_;
  ServerClock clock_{runtime_};
  ClientGate gate_;
  OperationQueue operations_;
  std::unique_ptr<SessionOpener> opener_;
  std::unique_ptr<Session> session_;
  TimePoint session_start_time_;
  std::optional<HomeShardMover> mover_;
  std::optional<OpenFileLeaser> open_file_leaser_;
  std::unique_ptr<SessionWatcher> previous_session_;
  HistoryVerifier verifier_{runtime_,
                            std::bind_front(&SessionLifeCycle::handle_history_loss, this)};
  std::optional<std::string> history_loss_;
  proto::ClusterMap cluster_map_;
  std::optional<std::string> end_reason_;  // Set once this client closes the session.
  bool is_epoch_rejected_ = false;
  bool is_recovery_cancelled_ = false;
  std::optional<DiscardedEpochs> discarded_;
  std::optional<absl::btree_set<InodeId>> discarded_access_ids_;  // For `on_access_discarded`.
  absl::btree_set<InodeId> discarded_change_ids_;                 // For `on_changes_discarded`.
  absl::btree_set<InodeId> lost_page_file_ids_;                   // Since the last acknowledgement.
  std::atomic<uint64_t> discard_count_ = 0;
  uint64_t store_discard_count_ = 0;
  LockReclaimer lock_reclaimer_{runtime_, operations_};
  // The servers have supported that throughout the session, and none of its work was discarded.
  bool may_reclaim_locks_ = false;
  std::function<void(Result<void>)> on_shut_down_;
  OpenFileRetainer retainer_;
  SessionSuspender suspender_{
      runtime_, gate_, operations_, retainer_, callbacks_.upper_cache, make_suspender_handlers()};
  bool is_suspended_ = false;  // No session opens, and no call waits.
  bool is_open_postponed_ = false;
  Lifetime session_lifetime_;
  Lifetime lifetime_;
};

}  // namespace epochfs::client
