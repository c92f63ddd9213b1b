#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <map>
#include <optional>

#include "base/units.h"
#include "model/identifiers.h"

namespace epochfs::server {

// Three writers within this time make a directory hot, for this time. It is short because a
// remaining single writer pays two round trips per name.
inline constexpr Duration kHotTimeout = std::chrono::seconds(10);

// Detects objects that sessions keep recalling from one another. Volatile.
class ContentionTracker {
 public:
  // Reports that `waiter_id` caused a recall. Consecutive reports for one waiter count once,
  // because one operation may need several requests.
  void record_conflict(InodeId inode_id, SessionId waiter_id, TimePoint now);
  // Reports that `writer_id` has recently made changes in a subdirectory of `directory_id`.
  void record_subtree_writer(InodeId directory_id, SessionId writer_id, TimePoint now);
  void remove_subtree_writer(InodeId directory_id, SessionId writer_id);
  // Whether other sessions write beneath the directory. A lease of `session_id` on it must then not
  // outlast an office cut.
  [[nodiscard]] bool is_shared(InodeId inode_id, SessionId session_id, TimePoint now) const;

  // Reports that `writer_id` makes a mergeable change to an object whose status
  // `holder_count` other sessions hold.
  void record_writer(InodeId inode_id, SessionId writer_id, size_t holder_count, TimePoint now);
  // Whether the object recently had several writers, or one that kept recalling many readers.
  [[nodiscard]] bool is_hot(InodeId inode_id, TimePoint now) const;

  // Reports a request that cannot be granted while the object is hot.
  void forbid_hot_state(InodeId inode_id, TimePoint now);
  [[nodiscard]] bool is_hot_state_forbidden(InodeId inode_id, TimePoint now) const;

 private:
  struct Writer {
    SessionId session_id = 0;
    TimePoint time;
  };
  // The last two distinct sessions that did something, the latest first.
  struct RecentWriters {
    void add_writer(SessionId session_id, TimePoint now);
    [[nodiscard]] size_t count_others(SessionId session_id, TimePoint min_time) const;

    std::array<Writer, 2> writers;
  };
  struct History {
    TimePoint last_event_time;
    TimePoint last_conflict_time;
    SessionId last_waiter_id = 0;
    int conflict_count = 0;
    RecentWriters merging_writers;
    int alternation_count = 0;  // The consecutive quick changes of the latest of those.
    RecentWriters subtree_writers;
    std::optional<TimePoint> last_hot_time;
    TimePoint min_hot_time = TimePoint::min();
  };

  [[nodiscard]] static bool is_contended(const History& history, TimePoint now);
  History& record_event(InodeId inode_id, TimePoint now);

  std::map<InodeId, History> histories_;
  size_t pruning_size_ = 0;  // Expired histories are erased when there are more than this.
};

}  // namespace epochfs::server
