#pragma once

#include <cstdint>
#include <map>

#include "simulated_cluster/test_client.h"

namespace epochfs {

// Checks that advisory locks exclude each other across all clients. A lock may be taken over only
// from a session that its client can no longer use, and that client must then report the loss.
// It must also after a discard of epochs. Any other lock may outlast its session.
// Each lock has an owner id and a file handle of its own, which are equal.
class LockChecker {
 public:
  [[nodiscard]] uint64_t allocate_owner_id() { return ++last_owner_id_; }
  void record_acquisition(TestClient& client, const client::FileLock& lock);
  void record_error(const client::FileLock& lock, const Error& error);
  // Call it before the client closes the handle, with or without a lock.
  void record_release(uint64_t owner_id);

  // Returns the first violation.
  [[nodiscard]] const Result<void>& get_result() const { return result_; }

 private:
  struct HeldLock {
    TestClient* client = nullptr;
    SessionId session_id = 0;
    uint64_t discard_count = 0;
    client::FileLock lock;
    bool is_taken_over = false;

    [[nodiscard]] bool is_usable() const;
  };

  std::map<uint64_t, HeldLock> held_locks_;  // By owner id.
  uint64_t last_owner_id_ = 0;
  Result<void> result_;
};

}  // namespace epochfs
