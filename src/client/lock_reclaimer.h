#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <set>
#include <vector>

#include "base/lifetime.h"
#include "client/locks/lock_table.h"
#include "client/operation/operation_queue.h"

namespace epochfs::client {

// Passes the flock and fcntl locks of an ended session to the next one, and records the lost ones.
//
// The locks are suspended until every shard has answered. Locks that share a file, a handle, an
// owner or a process are then all reclaimed or all lost, because a program may rely on them
// together.
class LockReclaimer {
 public:
  LockReclaimer(Runtime& runtime, OperationQueue& operations)
      : runtime_(runtime), operations_(operations) {}

  // Takes the locks of a session that is about to be destroyed.
  void suspend_locks(Session& session);
  // Must precede every operation of the new `session`.
  void start_reclaim(Session& session);
  // Makes all suspended locks lost ones, whatever the shards answer. Between sessions that happens
  // at once, and wakes no operation.
  void abandon_locks();

  // The same as in Client, for the suspended locks.
  Result<void> unlock_range(FileLock lock);
  void unlock_file_handle(InodeId inode_id, uint64_t file_handle);

  // Includes the suspended ones.
  [[nodiscard]] const absl::btree_set<uint64_t>& get_lost_handles() const { return lost_handles_; }
  [[nodiscard]] bool has_suspended_locks() const { return !suspended_handles_.empty(); }
  [[nodiscard]] bool is_suspended(uint64_t file_handle) const {
    return suspended_handles_.contains(file_handle);
  }

 private:
  void request_reclaim(const LockTarget& target);
  // Returns `refused_targets_`, and the targets whose locks are related to theirs.
  [[nodiscard]] std::set<LockTarget> list_lost_targets() const;
  void finish_reclaim();

  Runtime& runtime_;
  OperationQueue& operations_;
  Session* session_ = nullptr;  // Set during a reclaim. Its LockTable then has the current locks.
  SuspendedLockMap suspended_locks_;
  std::set<LockTarget> unanswered_targets_;
  std::set<LockTarget> refused_targets_;
  std::vector<Client::OperationId> operation_ids_;
  absl::btree_set<uint64_t> suspended_handles_;
  absl::btree_set<uint64_t> lost_handles_;
  Lifetime session_lifetime_;
};

}  // namespace epochfs::client
