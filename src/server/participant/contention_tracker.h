#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>

#include "base/units.h"
#include "model/identifiers.h"

namespace epochfs {

// Detects objects that sessions keep recalling from one another. Volatile.
class ContentionTracker {
 public:
  // Reports that `waiter_id` caused a recall. Consecutive reports for one waiter count once,
  // because one operation may need several requests.
  void record_conflict(InodeId inode_id, SessionId waiter_id, TimePoint now);
  [[nodiscard]] bool is_contended(InodeId inode_id, TimePoint now) const;

 private:
  struct History {
    TimePoint last_time;
    SessionId last_waiter_id = 0;
    int conflict_count = 0;
  };

  absl::btree_map<InodeId, History> histories_;
  size_t pruning_size_ = 0;  // Expired histories are erased when there are more than this.
};

}  // namespace epochfs
