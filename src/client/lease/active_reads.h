#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cstddef>

#include "base/units.h"
#include "model/key.h"

namespace epochfs::client {

// Returns how long a recall waits for the next use of a lease that took `wait_duration` to acquire.
[[nodiscard]] constexpr Duration get_idle_timeout(Duration wait_duration) {
  return wait_duration / 8;
}

// The files whose shared lease has just arrived for a read. A program reads a file with several
// calls, and each would take the lease from the writer again, so a recall waits until they pause.
// It waits at most as long as the reader has waited for the lease.
class ActiveReads {
 public:
  void start_read(InodeId inode_id, Duration wait_duration, TimePoint now) {
    if (reads_.size() > pruning_size_) {
      absl::erase_if(reads_, [&](const auto& element) { return element.second.end_time <= now; });
      pruning_size_ = 2 * reads_.size();
    }
    const Duration idle_timeout = get_idle_timeout(wait_duration);
    reads_[inode_id] = {idle_timeout, now + idle_timeout, now + wait_duration};
  }

  // With `is_fetching`, the call waits for blocks, which is no pause of the program.
  void continue_read(InodeId inode_id, bool is_fetching, TimePoint now) {
    if (const auto element = reads_.find(inode_id); element != reads_.end()) {
      Read& read = element->second;
      read.end_time =
          is_fetching ? read.deadline : std::min(read.deadline, now + read.idle_timeout);
    }
  }

  // Returns when the reads of the files in `range` end unless they continue.
  [[nodiscard]] TimePoint get_end_time(const KeyRange& range) const {
    TimePoint end_time = TimePoint::min();
    for (auto element = reads_.lower_bound(range.begin.inode_id);
         element != reads_.end() && Key{element->first, kStatusPosition} < range.end; ++element) {
      end_time = std::max(end_time, element->second.end_time);
    }
    return end_time;
  }

 private:
  struct Read {
    Duration idle_timeout{};
    TimePoint end_time;
    TimePoint deadline;
  };

  absl::btree_map<InodeId, Read> reads_;
  size_t pruning_size_ = 0;  // Ended reads are erased when there are more than this.
};

}  // namespace epochfs::client
