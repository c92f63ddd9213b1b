#include "net/handshake_queue.h"

#include <boost/asio/post.hpp>
#include <chrono>
#include <utility>

namespace epochfs::net {
namespace {

// Counts the steps that are posted or running. A handshake that waits for its peer does not count,
// so neither a long round trip nor a silent peer delays the others.
constexpr uint32_t kMaxAdmittedCount = 8;

}  // namespace

void HandshakeQueue::add_handshake(asio::any_io_executor strand, IoDeadline deadline, Task step) {
  const std::scoped_lock lock(mutex_);
  while (!entries_.empty() && entries_.front().deadline <= std::chrono::steady_clock::now()) {
    entries_.pop_front();
  }
  entries_.push_back({std::move(strand), deadline, std::move(step)});
  admit_next_handshake();
}

void HandshakeQueue::admit_next_handshake() {
  if (entries_.empty() || admitted_count_ == kMaxAdmittedCount) {
    return;
  }
  ++admitted_count_;
  asio::post(entries_.back().strand, [this, step = std::move(entries_.back().step)] {
    step();
    const std::scoped_lock lock(mutex_);
    --admitted_count_;
    admit_next_handshake();
  });
  entries_.pop_back();
}

}  // namespace epochfs::net
