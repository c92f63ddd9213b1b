#include "server/participant/contention_tracker.h"

#include <algorithm>
#include <chrono>

namespace epochfs::server {
namespace {

// A history expires after this long without a conflict.
constexpr Duration kHistoryTimeout = std::chrono::seconds(30);
// Reading a tree that one session wrote, and then writing it again, takes two conflicts.
constexpr int kContendedConflictCount = 3;
constexpr size_t kManyHolderCount = 8;
// Two writers make an object hot if they alternate this often, each within the timeout. One that
// takes over the other's finished work does not.
constexpr int kHotAlternationCount = 3;
constexpr Duration kAlternationTimeout = std::chrono::seconds(1);
// Covers the recall of the writers and the next request of the session that needs the status.
constexpr Duration kForbiddenDuration = std::chrono::seconds(2);

}  // namespace

void ContentionTracker::record_conflict(InodeId inode_id, SessionId waiter_id, TimePoint now) {
  History& history = record_event(inode_id, now);
  if (now - history.last_conflict_time > kHistoryTimeout) {
    history.last_waiter_id = 0;
    history.conflict_count = 0;
  }
  if (history.last_waiter_id != waiter_id) {
    history.conflict_count = std::min(history.conflict_count + 1, kContendedConflictCount);
  }
  history.last_conflict_time = now;
  history.last_waiter_id = waiter_id;
}

void ContentionTracker::record_subtree_writer(InodeId directory_id, SessionId writer_id,
                                              TimePoint now) {
  record_event(directory_id, now).subtree_writers.add_writer(writer_id, now);
}

void ContentionTracker::remove_subtree_writer(InodeId directory_id, SessionId writer_id) {
  if (const auto history = histories_.find(directory_id); history != histories_.end()) {
    std::ranges::replace_if(
        history->second.subtree_writers.writers,
        [&](const Writer& writer) { return writer.session_id == writer_id; }, Writer{});
  }
}

bool ContentionTracker::is_shared(InodeId inode_id, SessionId session_id, TimePoint now) const {
  const auto history = histories_.find(inode_id);
  return history != histories_.end() &&
         history->second.subtree_writers.count_others(session_id, now - kHistoryTimeout) != 0;
}

bool ContentionTracker::is_contended(const History& history, TimePoint now) {
  return history.conflict_count == kContendedConflictCount &&
         now - history.last_conflict_time <= kHistoryTimeout;
}

void ContentionTracker::record_writer(InodeId inode_id, SessionId writer_id, size_t holder_count,
                                      TimePoint now) {
  History& history = record_event(inode_id, now);
  RecentWriters& recent = history.merging_writers;
  if (recent.count_others(writer_id, now - kAlternationTimeout) == 0) {
    history.alternation_count = 0;
  } else if (recent.writers[0].session_id != writer_id) {
    history.alternation_count = std::min(history.alternation_count + 1, kHotAlternationCount);
  }
  if (recent.count_others(writer_id, now - kHotTimeout) == 2 ||
      history.alternation_count == kHotAlternationCount ||
      (holder_count >= kManyHolderCount && is_contended(history, now))) {
    history.last_hot_time = now;
  }
  recent.add_writer(writer_id, now);
}

void ContentionTracker::RecentWriters::add_writer(SessionId session_id, TimePoint now) {
  if (writers[0].session_id != session_id) {
    writers[1] = writers[0];
  }
  writers[0] = {session_id, now};
}

size_t ContentionTracker::RecentWriters::count_others(SessionId session_id,
                                                      TimePoint min_time) const {
  return static_cast<size_t>(std::ranges::count_if(writers, [&](const Writer& writer) {
    return writer.session_id != 0 && writer.session_id != session_id && writer.time >= min_time;
  }));
}

void ContentionTracker::forbid_hot_state(InodeId inode_id, TimePoint now) {
  record_event(inode_id, now).min_hot_time = now + kForbiddenDuration;
}

bool ContentionTracker::is_hot_state_forbidden(InodeId inode_id, TimePoint now) const {
  const auto history = histories_.find(inode_id);
  return history != histories_.end() && now < history->second.min_hot_time;
}

bool ContentionTracker::is_hot(InodeId inode_id, TimePoint now) const {
  const auto history = histories_.find(inode_id);
  return history != histories_.end() && history->second.last_hot_time &&
         now - *history->second.last_hot_time <= kHotTimeout;
}

ContentionTracker::History& ContentionTracker::record_event(InodeId inode_id, TimePoint now) {
  if (histories_.size() > pruning_size_) {
    std::erase_if(histories_, [&](const auto& element) {
      return now - element.second.last_event_time > kHistoryTimeout;
    });
    pruning_size_ = 2 * histories_.size();
  }
  History& history = histories_[inode_id];
  history.last_event_time = now;
  return history;
}

}  // namespace epochfs::server
