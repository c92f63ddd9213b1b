#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "fuse/transport/thread_state.h"
#include "model/identifiers.h"
#include "runtime/timer.h"

namespace epochfs::fuse {

// Keeps system calls away from stale pages and dentries while their invalidation waits for a kernel
// lock.
//
// The kernel checks the attributes of a file before each read, and those of a directory before each
// lookup in it. Invalidating attributes takes no lock. So while every reply carries a zero timeout
// for an inode, each use of it sends a GETATTR, and postponing that GETATTR postpones the use.
//
// A GETATTR for a directory may also come from the holder of the lock that the invalidation needs.
// So only path walks wait. A caller that may be either is restarted, which releases the lock. If a
// caller cannot be inspected, the fence ends when the stale dentries time out.
class InodeFences {
 public:
  enum class Verdict : uint8_t {
    kFenceEnded,
    kPass,     // Answer the GETATTR despite the fence.
    kRestart,  // Fail the GETATTR with ESTALE. The kernel unlocks and restarts the system call.
  };
  using VerdictCallback = std::function<void(Verdict)>;
  using SystemCallReader = std::function<std::optional<SystemCall>(pid_t)>;

  InodeFences(Runtime& runtime, SystemCallReader system_call_reader)
      : runtime_(runtime), system_call_reader_(std::move(system_call_reader)), timer_(runtime) {}

  // Attributes, listings or pages are stale between these calls.
  void begin_data_invalidation(InodeId inode_id);
  void end_data_invalidation(InodeId inode_id);

  // Dentries are about to become stale. They time out at `expiry_time`.
  void begin_name_invalidation(InodeId directory_id, TimePoint expiry_time);
  // Their lease is released although the invalidation is not complete.
  void raise_name_fence(InodeId directory_id);
  void end_name_invalidation(InodeId directory_id, bool has_raised_fence);

  // Whether replies must carry a zero attribute timeout for the inode.
  [[nodiscard]] bool is_invalidating(InodeId inode_id) const { return fences_.contains(inode_id); }
  [[nodiscard]] bool has_stale_data(InodeId inode_id) const;
  [[nodiscard]] bool has_stale_names(InodeId directory_id) const;
  // Returns when the dentries that are being invalidated time out, if any are still valid.
  [[nodiscard]] std::optional<TimePoint> get_name_expiry_time(InodeId directory_id) const;
  // Whether a recent invalidation in the directory was blocked. Its names are then not cached.
  [[nodiscard]] bool is_contended(InodeId directory_id) const;

  // Each postpones a GETATTR for which has_stale_data or has_stale_names holds. The callback runs
  // as a later task.
  void wait_for_data(InodeId inode_id, Task on_fresh);
  void wait_for_names(InodeId directory_id, pid_t thread_id, VerdictCallback on_verdict);
  [[nodiscard]] bool has_name_waiters() const { return !name_waiters_.empty(); }

  // Reports a request after which the thread's system call is not restarted any more.
  void end_system_call(pid_t thread_id) { restarted_calls_.erase(thread_id); }

 private:
  struct Fence {
    uint32_t data_count = 0;
    uint32_t name_count = 0;
    uint32_t raised_name_count = 0;
    TimePoint name_expiry_time;
    std::vector<Task> data_waiters;
    // Threads whose next GETATTR comes from a restarted call that trusts no dentry.
    std::vector<pid_t> revalidating_thread_ids;
  };
  struct NameWaiter {
    InodeId directory_id = 0;
    pid_t thread_id = 0;
    VerdictCallback on_verdict;
    bool is_classified = false;
  };

  void erase_fence_if_unused(InodeId inode_id);
  void review_name_waiters();
  [[nodiscard]] std::optional<Verdict> decide_verdict(NameWaiter& waiter);

  Runtime& runtime_;
  SystemCallReader system_call_reader_;
  absl::flat_hash_map<InodeId, Fence> fences_;
  absl::btree_map<InodeId, TimePoint> contention_end_times_;
  std::vector<NameWaiter> name_waiters_;
  // The kernel restarts a call only once, so a second ESTALE would reach the application.
  absl::flat_hash_map<pid_t, std::string> restarted_calls_;
  Timer timer_;
};

}  // namespace epochfs::fuse
