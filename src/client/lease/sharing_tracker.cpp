#include "client/lease/sharing_tracker.h"

#include <algorithm>
#include <chrono>

#include "base/probe.h"

namespace epochfs::client {
namespace {

// Longer than the pauses of a build.
constexpr Duration kConflictTimeout = std::chrono::seconds(30);
// The required run is 1 change after one recent conflict, and grows by this factor with each other.
constexpr uint32_t kRunGrowthFactor = 4;
// Several consecutive uses of one ccache subdirectory stay below this (journal/office-cut.md).
constexpr uint32_t kMaxRunChangeCount = 64;
constexpr size_t kMaxConflictCount = 4;  // These require the longest run.
constexpr size_t kScatteredConflictCount = 3;
constexpr size_t kMinPruningSize = 1024;

bool is_recent(TimePoint conflict_time, TimePoint now) {
  return conflict_time > now - kConflictTimeout;
}

// Returns 0 if that is unknown, and for a root directory that no session has changed.
SessionId get_last_writer_id(const Inode& inode) {
  return inode.has_status ? inode.status.version().session_id() : 0;
}

}  // namespace

void SharingTracker::prepare_change(const Inode& inode, TimePoint now) {
  const SessionId writer_id = get_last_writer_id(inode);
  const bool has_other_writer = writer_id != 0 && writer_id != context_.session_id;
  // Even without a new conflict, the changes before and after that writer's are not one run.
  if (const auto run = runs_.find(inode.inode_id); run != runs_.end() && has_other_writer) {
    run->second.change_count = 0;
  }
  const bool has_new_writer =
      has_other_writer && inode.status.change_time_ns() > known_change_time_ns_;
  // The cached status of a hot object lacks the changes of the other writers.
  if ((has_new_writer || inode.is_hot) && !is_conflict_ongoing(now)) {
    record_conflict(inode.inode_id, now);
  }
}

void SharingTracker::record_change(const Inode& inode, Sequence sequence) {
  if (!std::exchange(has_changed_since_conflict_, true)) {
    known_change_time_ns_ = context_.clock.get_last_timestamp();
  }
  for (Conflict& conflict : conflicts_) {
    conflict.has_changed_since = conflict.has_changed_since || conflict.inode_id == inode.inode_id;
  }
  if (runs_.size() > std::max(pruning_size_, kMinPruningSize)) {
    prune_runs();
  }
  for (InodeId inode_id = inode.inode_id; inode_id != 0; inode_id = get_parent_id(inode_id)) {
    Run& run = runs_[inode_id];
    // Further changes in a subtree that has the longest run say nothing about its siblings.
    if (run.change_count == kMaxRunChangeCount ||
        std::exchange(run.last_sequence, sequence) == sequence) {
      return;
    }
    ++run.change_count;
  }
}

void SharingTracker::record_recall(const proto::Recall& recall) {
  if (recall.has_speculation() || recall.waiter_session_id() == 0 ||
      recall.waiter_session_id() == context_.session_id) {
    return;
  }
  const TimePoint now = context_.runtime.get_time();
  for (const proto::Lease& limit : recall.limits()) {
    const InodeId inode_id = limit.begin_inode_id();
    // A reader must not cost the writer its edge backing.
    if (is_readable(limit.mode()) || is_conflict_ongoing(now)) {
      continue;
    }
    if (const Inode* inode = cache_.peek_inode(inode_id);
        inode != nullptr && get_last_writer_id(*inode) == context_.session_id) {
      record_conflict(inode_id, now);
    }
  }
}

bool SharingTracker::is_conflict_ongoing(TimePoint now) const {
  return !has_changed_since_conflict_ && is_recent(conflicts_.front().time, now) &&
         !has_scattered_conflicts(now);
}

void SharingTracker::record_conflict(InodeId inode_id, TimePoint now) {
  PROBE("client.write_conflict");
  Conflict conflict{.inode_id = inode_id,
                    .is_directory = cache_.peek_inode(inode_id)->is_directory(),
                    .count = 1,
                    .time = now};
  if (const auto previous = std::ranges::find(conflicts_, inode_id, &Conflict::inode_id);
      previous != conflicts_.end()) {
    if (is_recent(previous->time, now)) {
      conflict.count = previous->count + (previous->has_changed_since ? 1 : 0);
    }
    conflicts_.erase(previous);
  } else if (conflicts_.size() == kMaxConflictCount) {
    conflicts_.pop_back();
  }
  conflicts_.insert(conflicts_.begin(), conflict);
  has_changed_since_conflict_ = false;
  for (; inode_id != 0; inode_id = get_parent_id(inode_id)) {
    runs_[inode_id] = {.conflict_time = now};
  }
  on_conflict_();
}

bool SharingTracker::is_shared(InodeId inode_id, TimePoint now) const {
  // Every path walk needs a directory, so no run outweighs its repeated conflicts.
  if (const auto conflict = std::ranges::find(conflicts_, inode_id, &Conflict::inode_id);
      conflict != conflicts_.end() && conflict->is_directory && conflict->count > 1 &&
      is_recent(conflict->time, now)) {
    return true;
  }
  const uint32_t required_count = get_required_change_count(inode_id, now);
  for (; required_count != 0 && inode_id != 0; inode_id = get_parent_id(inode_id)) {
    if (const auto element = runs_.find(inode_id); element != runs_.end()) {
      if (element->second.change_count >= required_count) {
        return false;
      }
      if (is_recent(element->second.conflict_time, now)) {
        return true;
      }
    }
  }
  return false;
}

bool SharingTracker::has_scattered_conflicts(TimePoint now) const {
  return conflicts_.size() >= kScatteredConflictCount &&
         is_recent(conflicts_[kScatteredConflictCount - 1].time, now);
}

// Another object counts once, so a busy parent such as /builds does not slow its new subtrees.
uint32_t SharingTracker::get_required_change_count(InodeId inode_id, TimePoint now) const {
  uint64_t conflict_count = 0;
  for (const Conflict& conflict : conflicts_) {
    if (is_recent(conflict.time, now)) {
      conflict_count += 1 + (conflict.inode_id == inode_id ? conflict.count : 0);
    }
  }
  uint32_t change_count = conflict_count == 0 ? 0 : 1;
  for (; conflict_count > 1 && change_count < kMaxRunChangeCount; --conflict_count) {
    change_count *= kRunGrowthFactor;
  }
  return change_count;
}

InodeId SharingTracker::get_parent_id(InodeId inode_id) const {
  const Inode* inode = cache_.peek_inode(inode_id);
  return inode == nullptr ? 0 : inode->get_parent_id();
}

void SharingTracker::prune_runs() {
  const TimePoint now = context_.runtime.get_time();
  absl::erase_if(runs_, [&](const auto& element) {
    const auto& [inode_id, run] = element;
    return !is_recent(run.conflict_time, now) &&
           (run.change_count < kMaxRunChangeCount || cache_.peek_inode(inode_id) == nullptr);
  });
  pruning_size_ = 2 * runs_.size();
}

}  // namespace epochfs::client
