#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/lifetime.h"
#include "model/limits.h"
#include "runtime/timer.h"
#include "server/participant/contention_tracker.h"
#include "server/participant/grant_draft.h"
#include "server/participant/hot_object_policy.h"
#include "server/participant/lease_conflicts.h"
#include "server/participant/page_encoder.h"
#include "server/participant/path_check.h"
#include "server/participant/recall_dispatcher.h"
#include "server/participant/shard_tables.h"
#include "server/participant/status_reads.h"
#include "server/participant/waiter_claims.h"
#include "server/shard_context.h"

namespace epochfs::server {

// Answers AcquireRequests. One that cannot be granted waits, in order of priority, while the
// conflicting leases are recalled. A waiter's required ranges are reserved against later requests,
// unless it waits for an overdue recall or for the recovery of an expired session. Later requests
// then overtake it, so that an unresponsive holder delays only those that conflict with its leases.
//
// A waiter is evaluated again only after an event that concerns it.
//
// A restricted session's request also waits for its PathCheck, and for the recalls that this needs.
class AcquireScheduler {
 public:
  using ReplyBuilder = std::function<proto::PeerReply(PathCheck&)>;

  AcquireScheduler(ShardContext& context, ShardTables& tables, RecallDispatcher& recalls)
      : context_(context),
        tables_(tables),
        recalls_(recalls),
        hot_objects_(context, tables, recalls, contention_) {}

  // `request` is a well-formed acquire request.
  void handle_request(const proto::RelayedRequest& request, PeerResponder responder);
  // Sends the result of `build_reply` once `query` is decided.
  void check_paths(PathQuery query, ReplyBuilder build_reply, PeerResponder responder);
  // Call it before a part is validated.
  void prepare_part(SessionId session_id, const proto::ChangeSet& part) {
    hot_objects_.prepare_part(session_id, part);
  }
  // Call it after the last slice of a part is applied.
  void finish_part(SessionId session_id);
  // Call it before a part is applied.
  void record_part(SessionId session_id, const proto::ChangeSet& part) {
    changes_.record_part(session_id, part);
    for (const proto::ObjectChange& change : part.objects()) {
      hot_objects_.record_change(session_id, change);
    }
  }
  void record_subtree_writer(InodeId directory_id, SessionId writer_id) {
    contention_.record_subtree_writer(directory_id, writer_id, context_.get_runtime().get_time());
  }
  void remove_subtree_writer(InodeId directory_id, SessionId writer_id) {
    contention_.remove_subtree_writer(directory_id, writer_id);
  }
  // Reports that `release` keeps the status of `inode_id`.
  void pass_barrier(InodeId inode_id, SessionId holder_id, const proto::ReleaseRequest& release);
  // Call it when a recall of the session is complete or stalled. `ranges` are those of the recall.
  void handle_release(SessionId session_id, std::span<const KeyRange> ranges);
  // Call it when all leases of the session were freed.
  void handle_session_end(SessionId session_id);
  // Drops the session's acquire requests without a reply, and fails its path checks.
  void remove_waiters(SessionId session_id);

  // Lists a bounded number for each waiting session, starting with its oldest request.
  [[nodiscard]] std::vector<proto::Blocker> list_blockers() const;

 private:
  // Several round trips of an office link (journal/overdue-recalls.md).
  static constexpr Duration kInitialRecallTimeout = std::chrono::milliseconds(250);

  // The recalls that a speculative prefetch has started.
  struct PrefetchWait {
    explicit PrefetchWait(Runtime& runtime) : timeout(runtime) {}

    std::vector<SessionId> holder_ids;
    uint64_t last_generation = 0;
    Timer timeout;
  };
  struct Waiter {
    [[nodiscard]] SessionId get_session_id() const { return id.origin.waiter_session_id; }

    WaiterId id;
    proto::AcquireRequest request;
    proto::Credential credential;
    PeerResponder responder;
    TimePoint start_time;
    StatusReads status_reads;
    std::optional<PrefetchWait> prefetch_wait;
    uint64_t last_prepared_number = 0;  // When the request arrived.
    // Polls while leases of ended sessions fragment a range, or a change stays prepared.
    std::optional<Timer> poll_timer;
    // The last of many holders that were recalled, and the last generation at that time.
    std::optional<std::pair<SessionId, uint64_t>> last_recall;
    // The age at which a recall is overdue. It doubles after each wait for overdue recalls, so that
    // slow holders cannot starve the waiter.
    Duration recall_timeout = kInitialRecallTimeout;
    std::optional<Timer> recall_timer;
    std::vector<SessionId> recalled_holder_ids;
    // Unless this is empty, the waiter starts no recall and its claims delay no required range.
    std::vector<SessionId> overdue_holder_ids;
    std::unique_ptr<PathCheck> paths;  // Null for a credential that may act as root.
    // The last required ranges serve the path check. They are recalled but not granted.
    int ancestor_range_count = 0;
    ReplyBuilder build_reply;        // Replaces the grant.
    std::vector<LeaseRange> claims;  // As they are in `claims_`.
  };
  using Waiters = std::map<WaiterId, Waiter>;
  // What the grants of one task may still read.
  struct GrantBudget {
    uint64_t record_count = kMaxGrantRecordCount;
    uint64_t loaded_bytes = GrantDraft::kMaxLoadedBytes;
  };

  std::unique_ptr<PathCheck> start_path_check(const WaiterId& waiter_id, PathQuery query);
  void admit_waiter(Waiters::iterator element);
  // Evaluates the waiter in a later task.
  void wake_waiter(const WaiterId& waiter_id);
  // Wakes the waiters whose claims conflict with holding `range` in `mode`.
  void wake_claimants(const KeyRange& range, LeaseMode mode);
  // Claims the waiter's required ranges, or none. Wakes the waiters that its former claims blocked.
  void update_claims(Waiter& waiter, bool is_claiming);
  void erase_waiter(Waiters::iterator element);
  [[nodiscard]] bool is_behind_other_waiter(const Waiter& waiter) const;
  // Evaluates the woken waiters, oldest first.
  void run_pass();
  // Returns whether the waiter was answered.
  bool evaluate_waiter(Waiter& waiter, GrantBudget& budget);
  // Returns whether no lease and no recall blocks the required ranges, after it has switched the
  // hot objects among them.
  bool prepare_grant(Waiter& waiter);
  // Whether `predicate` accepts a lease of the holder that conflicts with a required range.
  [[nodiscard]] bool find_conflicting_lease(
      const Waiter& waiter, SessionId holder_id,
      absl::FunctionRef<bool(const KeyRange&, LeaseMode)> predicate) const;
  [[nodiscard]] bool awaits_recall(const Waiter& waiter, SessionId holder_id,
                                   Duration min_age) const;
  // Removes elements of `overdue_holder_ids` until the last one is still overdue.
  void prune_overdue_holders(Waiter& waiter) const;
  // Fills `overdue_holder_ids` from `recalled_holder_ids`, or schedules the next check.
  void detect_overdue_holders(Waiter& waiter);
  // Each also makes the next release of the awaited holder wake the waiter.
  [[nodiscard]] bool is_waiting_for_recovery(const Waiter& waiter);
  [[nodiscard]] bool is_waiting_for_prefetch(const Waiter& waiter);
  // Whether the holder is expected to release a recall up to `generation`. If so, its next release
  // wakes the waiter.
  bool await_release(const WaiterId& waiter_id, SessionId holder_id, uint64_t generation);
  void poll_waiter(Waiter& waiter);
  // Returns whether the waiter must await a prepared change to a hot object.
  bool await_prepared_changes(Waiter& waiter);
  void recall_required_ranges(Waiter& waiter);
  // Returns whether `draft` may conflict with leases, in which case the waiter awaits their recall.
  bool recall_prefetched_ranges(Waiter& waiter, const GrantDraft& draft);

  // Returns whether the waiter's paths are decided.
  bool advance_path_check(Waiter& waiter);
  // Answers a grantable waiter and returns true, unless it awaits its paths or its prefetch.
  // Deducts what it read from `budget`.
  bool serve_waiter(Waiter& waiter, GrantBudget& budget);
  proto::PeerReply commit_grant(const Waiter& waiter, GrantDraft& draft);

  ShardContext& context_;
  ShardTables& tables_;
  RecallDispatcher& recalls_;
  ContentionTracker contention_;
  HotObjectPolicy hot_objects_;
  ChangeLog changes_;
  PageEncoder pages_{context_};
  Waiters waiters_;
  uint64_t path_check_count_ = 0;
  WaiterClaims claims_;
  absl::btree_set<WaiterId> woken_ids_;
  absl::btree_set<std::pair<SessionId, WaiterId>> waiter_ids_by_session_;
  // These await the recalls or the recovery of a holder, rather than their required keys.
  absl::btree_set<std::pair<SessionId, WaiterId>> waiter_ids_by_holder_;
  bool is_pass_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace epochfs::server
