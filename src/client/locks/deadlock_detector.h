#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "client/locks/lock_table.h"

namespace epochfs::client {

// The wait of one operation for an fcntl lock. That operation owns it.
struct LockWait {
  // The start time, which is unique within the session, and the session.
  using Id = std::pair<uint64_t, SessionId>;

  Id wait_id;
  FileLock lock;
  bool is_interrupted = false;  // See InterruptedLockCalls.
  bool is_deadlocked = false;
  WaitQueue waiters;          // For `is_deadlocked`.
  uint64_t round_number = 0;  // Of its latest probe.
  // For the path hash of each probe that has returned, `round_number` at its first return.
  absl::flat_hash_map<uint64_t, uint64_t> return_round_numbers;
  // The latest round of each other wait whose probe has passed this one.
  absl::flat_hash_map<Id, uint64_t> forwarded_round_numbers;
};

// Finds cycles of processes on several clients that wait for each other's fcntl locks.
//
// Each wait periodically sends a probe to the holders of the conflicting locks, and a holder that
// has an older wait passes it on. So only the probe of the newest wait of a cycle returns. A probe
// sees its waits at different times. That wait therefore fails only if a second probe, sent after
// the return of the first, has passed the same waits.
class DeadlockDetector {
 public:
  // `is_process_waiting` is optional; see ClientCallbacks.
  DeadlockDetector(SessionContext& context, ShardRequester& requester, const LockTable& locks,
                   std::function<bool(uint64_t)> is_process_waiting)
      : context_(context),
        requester_(requester),
        locks_(locks),
        is_process_waiting_(std::move(is_process_waiting)) {}

  [[nodiscard]] std::shared_ptr<LockWait> add_wait(const FileLock& lock);
  void receive_probe(const LockTarget& target, const proto::DeadlockProbe& probe);

 private:
  void start_rounds();
  void start_round(LockWait& wait);
  void forward_probe(const LockWait& wait, proto::DeadlockProbe probe);
  // Passes `probe` to the waits of the owners on this client that block its range, except
  // `owner_id`.
  void visit_holders(const LockTarget& target, const proto::DeadlockProbe& probe,
                     std::optional<uint64_t> owner_id);
  void visit_wait(LockWait& wait, const proto::DeadlockProbe& probe);

  SessionContext& context_;
  ShardRequester& requester_;
  const LockTable& locks_;
  std::function<bool(uint64_t)> is_process_waiting_;
  std::multimap<uint64_t, LockWait*> waits_;  // By owner_id.
  uint64_t last_start_time_ = 0;
  Timer round_timer_{context_.runtime};
  Lifetime lifetime_;
};

}  // namespace epochfs::client
