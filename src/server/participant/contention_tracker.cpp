#include "server/participant/contention_tracker.h"

#include <algorithm>
#include <chrono>

namespace epochfs {
namespace {

// A history expires after this long without a conflict.
constexpr Duration kHistoryTimeout = std::chrono::seconds(30);
// Reading a tree that one session wrote, and then writing it again, takes two conflicts.
constexpr int kContendedConflictCount = 3;

}  // namespace

void ContentionTracker::record_conflict(InodeId inode_id, SessionId waiter_id, TimePoint now) {
  if (histories_.size() > pruning_size_) {
    absl::erase_if(histories_, [&](const auto& element) {
      return now - element.second.last_time > kHistoryTimeout;
    });
    pruning_size_ = 2 * histories_.size();
  }
  History& history = histories_[inode_id];
  if (now - history.last_time > kHistoryTimeout) {
    history = {};
  }
  if (history.last_waiter_id != waiter_id) {
    history.conflict_count = std::min(history.conflict_count + 1, kContendedConflictCount);
  }
  history.last_time = now;
  history.last_waiter_id = waiter_id;
}

bool ContentionTracker::is_contended(InodeId inode_id, TimePoint now) const {
  const auto history = histories_.find(inode_id);
  return history != histories_.end() && history->second.conflict_count == kContendedConflictCount &&
         now - history->second.last_time <= kHistoryTimeout;
}

}  // namespace epochfs
