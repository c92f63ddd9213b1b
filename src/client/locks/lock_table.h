#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/lifetime.h"
#include "client/cache/object_cache.h"
#include "client/lease/lease_acquirer.h"
#include "client/lease/reference_table.h"
#include "client/link/shard_requester.h"
#include "client/locks/local_locks.h"
#include "runtime/timer.h"

namespace epochfs::client {

// Owned by the operation that waits for it. Its destruction abandons the claim.
struct LockClaim {
  uint64_t claim_id = 0;
  LockRange range;
  bool is_blocking = false;
  bool is_sent = false;
  TimePoint start_time;  // Of the call, which may have waited before it made this claim.
  std::optional<Result<std::optional<LockRange>>> outcome;  // The conflict, or none for a grant.
  WaitQueue waiters;
};

// The locks that were held on one target when a session ended.
struct SuspendedLocks {
  LocalLocks locks;
  // The session that held them, and the later ones that ended during their reclaim.
  std::vector<SessionId> session_ids;
};
using SuspendedLockMap = std::map<LockTarget, SuspendedLocks>;

// The advisory locks of one session, and the delegations that cover them; see proto/lock.proto.
class LockTable {
 public:
  LockTable(SessionContext& context, ShardRequester& requester, const LeaseAcquirer& acquirer,
            ObjectCache& cache, const ReferenceTable& references,
            std::function<void(InodeId, Task)> run_after_pending_unlocks);

  // One attempt of Operation::lock_range, which keeps `claim` between attempts. The session's lease
  // must be valid. Fails with kWouldBlock if the operation must wait.
  Result<std::optional<FileLock>> lock_range(const FileLock& lock, LockAction action,
                                             std::shared_ptr<LockClaim>& claim);
  Result<void> unlock_range(FileLock lock);
  void unlock_file_handle(InodeId inode_id, uint64_t file_handle);
  // Returns the unused delegations of an object whose last reference was dropped.
  void release_object(InodeId inode_id);
  void receive_recall(const proto::LockRecall& recall);

  // The steps of LockReclaimer. `target` must be new to the table. Until end_suspension, its locks
  // may be removed, but lock_range must not be called for it.
  void add_suspended_locks(const LockTarget& target, const SuspendedLocks& suspended);
  // `on_outcome` runs in a later task, unless the session ends, and must not call this table.
  void request_reclaim(const LockTarget& target, std::function<void(bool is_reclaimed)> on_outcome);
  void end_suspension(const LockTarget& target, bool is_lost);
  [[nodiscard]] bool is_suspended(const LockTarget& target) const;

  [[nodiscard]] bool has_target(const LockTarget& target) const { return files_.contains(target); }
  // Returns the queue in which an operation waits after lock_range has failed with kWouldBlock.
  [[nodiscard]] WaitQueue& get_wait_queue(const FileLock& lock, LockClaim* claim,
                                          TimePoint start_time);
  [[nodiscard]] std::optional<FileLock> find_local_conflict(const FileLock& lock) const;
  // Returns the flock and fcntl locks that are not provisional.
  [[nodiscard]] SuspendedLockMap list_held_locks() const;
  [[nodiscard]] std::set<uint64_t> list_fcntl_owner_ids() const;
  [[nodiscard]] std::set<uint64_t> list_conflicting_owner_ids(const LockTarget& target,
                                                              const LockRange& range) const;
  // Whether the range of `lock` awaits an unlock by another session.
  [[nodiscard]] bool has_blocking_claim(const FileLock& lock) const;

 private:
  // An operation that waits for an unlock on this client, or behind the claim of another operation.
  struct LocalWaiter {
    FileLock lock;
    TimePoint start_time;
    WaitQueue queue;
  };
  struct File {
    LocalLocks locks;
    LockRanges delegation;  // Covers `locks`. The shard's copy covers this one.
    std::vector<std::weak_ptr<LockClaim>> claims;  // Oldest first.
    uint64_t recall_generation = 0;                // See LockRequest.
    uint64_t request_number = 0;                   // Of the latest request, or 0.
    bool is_request_pending = false;
    std::vector<uint64_t> unanswered_request_numbers;
    // The latest blocking claim of each range. Further calls for that range are local waiters.
    std::map<LockRange, const LockClaim*> blocking_claims;
    std::list<LocalWaiter> local_waiters;          // Oldest first.
    std::vector<SessionId> previous_session_ids;   // Not empty while `locks` are suspended.
    std::function<void(bool)> on_reclaim_outcome;  // Set while the shard has not decided.
  };

  void answer_recall(const LockTarget& target, uint64_t generation);
  File& get_or_add_file(const LockTarget& target);
  Result<void> assign_lock(File& file, const FileLock& lock);
  Result<std::optional<FileLock>> wait_for_claim(File& file, const FileLock& lock,
                                                 LockAction action,
                                                 std::shared_ptr<LockClaim>& claim);
  std::shared_ptr<LockClaim> add_claim(File& file, const FileLock& lock, bool is_blocking);
  // Wakes the operation of a claim that has received its outcome, and the waiters behind it.
  void finish_claim(const LockTarget& target, LockClaim& claim);
  void remove_blocking_claim(const LockTarget& target, const LockClaim& claim);
  [[nodiscard]] static bool is_behind_claim(const File& file, const LockRange& range);
  void handle_unlock(const LockTarget& target, File& file);
  void schedule_local_waiters(const LockTarget& target, const File& file);
  // Runs the oldest local waiter of each unlocked file that is no longer blocked.
  void wake_local_waiters();
  void return_unused_ranges(const LockTarget& target, File& file);
  void schedule_request(const LockTarget& target);
  void send_scheduled_requests();
  void send_request(const LockTarget& target, File& file);
  void receive_reply(const LockTarget& target, uint64_t request_number, int claim_count,
                     const Result<proto::ShardReply>& reply);
  void receive_reclaim_reply(const LockTarget& target, File& file,
                             const Result<proto::ShardReply>& reply);
  void release_if_unused(const LockTarget& target);

  SessionContext& context_;
  ShardRequester& requester_;
  const LeaseAcquirer& acquirer_;
  ObjectCache& cache_;
  const ReferenceTable& references_;
  std::function<void(InodeId, Task)> run_after_pending_unlocks_;  // Optional. See ClientCallbacks.
  std::map<LockTarget, File> files_;
  std::set<LockTarget> changed_targets_;   // Their latest request is outdated.
  std::set<LockTarget> unlocked_targets_;  // A local waiter of theirs may be unblocked.
  uint64_t last_claim_id_ = 0;
  uint64_t last_request_number_ = 0;
  Timer request_timer_;
  Timer retry_timer_;
  Lifetime lifetime_;
};

}  // namespace epochfs::client
