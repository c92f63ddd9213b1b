#pragma once

#include <cstdint>

#include "model/space.h"
#include "runtime/timer.h"

namespace epochfs::server {

// Limits a shard's unused grants to what the fullest disk of its replicas can still take. This
// matters when something else fills a disk, or while deleted data is not yet compacted away.
class DiskLimit {
 public:
  // `on_timeout` runs when is_exhausted() becomes true.
  DiskLimit(Runtime& runtime, Task on_timeout)
      : timer_(runtime), on_timeout_(std::move(on_timeout)) {}

  void set_headroom(uint64_t headroom_bytes) { headroom_bytes_ = headroom_bytes; }
  [[nodiscard]] bool is_exceeded(const Space& granted) const {
    return granted.bytes > headroom_bytes_;
  }
  // What may be granted in addition to `granted`.
  [[nodiscard]] Space get_grantable_space(const Space& granted) const {
    return Space{headroom_bytes_, UINT64_MAX} - granted;
  }

  // Records that a request exceeds the limit. Returns whether this starts a shortage.
  bool start_shortage() {
    if (is_exhausted_ || timer_.is_pending()) {
      return false;
    }
    timer_.start_once(kShortageTimeout, [this] {
      is_exhausted_ = true;
      on_timeout_();
    });
    return true;
  }
  // After a grant or a deletion, the next request that exceeds the limit waits again.
  void end_shortage() {
    is_exhausted_ = false;
    timer_.cancel();
  }
  // Whether requests have waited long enough for compactions and recalls, and are refused.
  [[nodiscard]] bool is_exhausted() const { return is_exhausted_; }

 private:
  static constexpr Duration kShortageTimeout = std::chrono::seconds(10);

  uint64_t headroom_bytes_ = UINT64_MAX;
  bool is_exhausted_ = false;
  Timer timer_;
  Task on_timeout_;
};

}  // namespace epochfs::server
