#include "client/wait_queue.h"

#include <utility>

namespace epochfs::client {

void WaitQueue::add_waiter(const std::shared_ptr<Waiter>& waiter) {
  if (waiters_.size() > 2 * retained_count_) {
    erase_stale_waiters();
  }
  waiters_.push_back(waiter);
}

bool WaitQueue::wake_first_waiter() {
  while (first_index_ < waiters_.size()) {
    if (const auto waiter = std::exchange(waiters_[first_index_++], {}).lock()) {
      waiter->wake();
      return true;
    }
  }
  return false;
}

void WaitQueue::wake_all_waiters() {
  while (wake_first_waiter()) {
  }
}

void WaitQueue::erase_stale_waiters() {
  std::erase_if(waiters_, [](const std::weak_ptr<Waiter>& waiter) { return waiter.expired(); });
  first_index_ = 0;
  retained_count_ = waiters_.size();
}

}  // namespace epochfs::client
