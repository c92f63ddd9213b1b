#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"
#include "model/space.h"
#include "server/space/disk_state.h"

namespace epochfs::server {

// Limits a shard's unused grants to what the fullest disk of its replicas can still take. This
// matters when something else fills a disk, or while deleted data is not yet compacted away.
class DiskLimit {
 public:
  // A request that exceeds the limit waits this long for compactions and recalls.
  static constexpr Duration kShortageTimeout = std::chrono::seconds(10);

  void set_disk_state(const DiskState& disk) { disk_ = disk; }
  [[nodiscard]] bool is_freeing_space() const { return disk_.is_freeing_space; }
  [[nodiscard]] bool is_full() const { return disk_.headroom_bytes == 0; }
  [[nodiscard]] bool is_exceeded(const Space& granted) const {
    return granted.bytes > disk_.headroom_bytes;
  }
  // What may be granted in addition to `granted`.
  [[nodiscard]] Space get_grantable_space(const Space& granted) const {
    return Space{disk_.headroom_bytes, UINT64_MAX} - granted;
  }

  void record_refusal(uint64_t size_bytes) {
    refused_bytes_ = std::min(refused_bytes_, size_bytes);
  }
  // After a grant or a deletion, the next request that exceeds the limit waits again.
  void end_shortage() { refused_bytes_ = UINT64_MAX; }
  // Whether a request of `size_bytes` that exceeds the limit is refused without a wait, because a
  // comparable one has waited in vain.
  [[nodiscard]] bool is_exhausted(uint64_t size_bytes) const {
    return std::max(size_bytes, kSmallRequestBytes) >= refused_bytes_;
  }

 private:
  static constexpr uint64_t kSmallRequestBytes = 2 * kMiB;

  DiskState disk_;
  uint64_t refused_bytes_ = UINT64_MAX;  // The smallest refused request of this shortage.
};

}  // namespace epochfs::server
