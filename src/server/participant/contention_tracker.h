#pragma once

#include <array>
#include <cstddef>
#include <map>
#include <optional>

#include "base/units.h"
#include "model/identifiers.h"

namespace epochfs::server {

// Detects objects that sessions keep recalling from one another. Volatile.
class ContentionTracker {
 public:
  // Reports that `waiter_id` caused a recall. Consecutive reports for one waiter count once,
  // because one operation may need several requests.
  void record_conflict(InodeId inode_id, SessionId waiter_id, TimePoint now);
  [[nodiscard]] bool is_contended(InodeId inode_id, TimePoint now) const;

  // Reports that `writer_id` has asked to change entries of a directory that is hot, or whose
  // status `holder_count` other sessions hold.
  void record_writer(InodeId directory_id, SessionId writer_id, size_t holder_count, TimePoint now);
  void mark_hot(InodeId directory_id, TimePoint now);
  // Whether the directory recently had several writers, or one that kept recalling many readers.
  [[nodiscard]] bool is_hot(InodeId directory_id, TimePoint now) const;

 private:
  struct Writer {
    SessionId session_id = 0;
    TimePoint time;
  };
  struct History {
    TimePoint last_event_time;
    TimePoint last_conflict_time;
    SessionId last_waiter_id = 0;
    int conflict_count = 0;
    std::array<Writer, 2> last_writers;  // Distinct, and the latest first.
    std::optional<TimePoint> last_hot_time;
  };

  History& record_event(InodeId inode_id, TimePoint now);

  std::map<InodeId, History> histories_;
  size_t pruning_size_ = 0;  // Expired histories are erased when there are more than this.
};

}  // namespace epochfs::server
