#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <tuple>
#include <utility>
#include <vector>

#include "base/lifetime.h"
#include "runtime/timer.h"
#include "server/participant/contention_tracker.h"
#include "server/participant/grant_draft.h"
#include "server/participant/hot_directory_policy.h"
#include "server/participant/path_check.h"
#include "server/participant/recall_dispatcher.h"
#include "server/participant/shard_tables.h"
#include "server/participant/waiter_claims.h"
#include "server/shard_context.h"

namespace epochfs::server {

// Answers AcquireRequests. One that cannot be granted waits, in order of priority, while the
// conflicting leases are recalled. A waiter's required ranges are reserved against later requests,
// unless it waits for the recovery of an expired session, which may take indefinitely long.
//
// A restricted session's request also waits for its PathCheck, and for the recalls that this needs.
class AcquireScheduler {
 public:
  using ReplyBuilder = std::function<proto::PeerReply(PathCheck&)>;

  AcquireScheduler(ShardContext& context, ShardTables& tables, RecallDispatcher& recalls)
      : context_(context),
        tables_(tables),
        recalls_(recalls),
        hot_directories_(context, tables, recalls, contention_) {}

  // `request` is a well-formed acquire request.
  void handle_request(const proto::RelayedRequest& request, PeerResponder responder);
  // Sends the result of `build_reply` once `query` is decided.
  void check_paths(PathQuery query, ReplyBuilder build_reply, PeerResponder responder);
  // Call it before a part is applied.
  void record_part(SessionId session_id, const proto::ChangeSet& part) {
    changes_.record_part(session_id, part);
  }
  void record_subtree_writer(InodeId directory_id, SessionId writer_id) {
    contention_.record_subtree_writer(directory_id, writer_id, context_.get_runtime().get_time());
  }
  void remove_subtree_writer(InodeId directory_id, SessionId writer_id) {
    contention_.remove_subtree_writer(directory_id, writer_id);
  }
  // Re-evaluates the waiters in a later task. Call it after leases or recalls were removed.
  void schedule_pass();
  // Drops the session's acquire requests without a reply, and fails its path checks.
  void remove_waiters(SessionId session_id);

  [[nodiscard]] std::vector<proto::Blocker> list_blockers() const;

 private:
  // The recalls that a speculative prefetch has started.
  struct PrefetchWait {
    explicit PrefetchWait(Runtime& runtime) : timeout(runtime) {}

    std::vector<SessionId> holder_ids;
    uint64_t last_generation = 0;
    Timer timeout;
  };
  struct Waiter {
    [[nodiscard]] SessionId get_session_id() const { return origin.waiter_session_id; }

    RecallOrigin origin;
    proto::AcquireRequest request;
    proto::Credential credential;
    PeerResponder responder;
    TimePoint start_time;
    std::optional<PrefetchWait> prefetch_wait;
    // The last of many holders that were recalled, and the last generation at that time.
    std::optional<std::pair<SessionId, uint64_t>> last_recall;
    std::unique_ptr<PathCheck> paths;  // Null for a credential that may act as root.
    // The last required ranges are contested ancestors, which are recalled but not granted.
    int ancestor_range_count = 0;
    ReplyBuilder build_reply;  // Replaces the grant.
  };
  // The origin, then the client's request id, or else the number of a path check.
  using Waiters = std::map<std::tuple<RecallOrigin, uint64_t, uint64_t>, Waiter>;

  std::unique_ptr<PathCheck> start_path_check(PathQuery query);
  void admit_waiter(Waiters::iterator element);
  void run_pass();
  // Returns whether no lease and no recall blocks the required ranges, after it has switched the
  // hot directories among them.
  bool prepare_grant(Waiter& waiter);
  [[nodiscard]] bool is_waiting_for_recovery(const Waiter& waiter) const;
  [[nodiscard]] bool is_waiting_for_prefetch(const Waiter& waiter) const;
  void recall_required_ranges(Waiter& waiter);
  // Returns whether `draft` conflicts with leases, in which case the waiter awaits their recall.
  bool recall_prefetched_ranges(Waiter& waiter, const GrantDraft& draft);

  // Returns whether the waiter's paths are decided.
  bool advance_path_check(Waiter& waiter);
  // Answers a grantable waiter and returns true, unless it awaits its paths or its prefetch.
  // Deducts the records that it read from `record_budget`.
  bool serve_waiter(Waiter& waiter, uint64_t& record_budget);
  proto::PeerReply commit_grant(const Waiter& waiter, GrantDraft& draft);

  ShardContext& context_;
  ShardTables& tables_;
  RecallDispatcher& recalls_;
  ContentionTracker contention_;
  HotDirectoryPolicy hot_directories_;
  ChangeLog changes_;
  Waiters waiters_;
  uint64_t path_check_count_ = 0;
  WaiterClaims claims_;  // May include waiters that left since the last pass.
  bool is_pass_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace epochfs::server
