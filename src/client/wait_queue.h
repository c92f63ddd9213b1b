#pragma once

#include <absl/container/btree_set.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

namespace epochfs::client {

// One wait of one operation. The operation owns it, and destroys it to leave all its queues.
struct Waiter {
  // Marks the operation as runnable. It runs in the next call of resume_operations.
  void wake() const { runnable_ids.insert(operation_id); }

  absl::btree_set<uint64_t>& runnable_ids;
  uint64_t operation_id = 0;
};

// The operations that wait for one event, oldest first. Its destruction wakes them.
class WaitQueue {
 public:
  WaitQueue() = default;
  WaitQueue(const WaitQueue&) = delete;
  WaitQueue& operator=(const WaitQueue&) = delete;
  ~WaitQueue() { wake_all_waiters(); }

  void add_waiter(const std::shared_ptr<Waiter>& waiter);
  // Each removes the waiters that it wakes. The first returns whether there was one.
  bool wake_first_waiter();
  void wake_all_waiters();

 private:
  // Erases the waiters that were woken or have left, in amortized constant time per waiter.
  void erase_stale_waiters();

  std::vector<std::weak_ptr<Waiter>> waiters_;
  size_t first_index_ = 0;     // The earlier waiters were woken.
  size_t retained_count_ = 0;  // By the latest erase_stale_waiters.
};

}  // namespace epochfs::client
