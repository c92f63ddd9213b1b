#include "client/prefetch/miss_tracker.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace epochfs::client {
namespace {

constexpr Duration kListingTimeout = std::chrono::seconds(5);
// The children with misses that make a directory traversed. More are needed for an ancestor that
// the program has not listed, because independent paths may share it.
constexpr size_t kChildCount = 2;
constexpr size_t kUnlistedAncestorChildCount = 3;
// Saving a few files in an editor must not take a tree from its readers.
constexpr uint32_t kReclaimMissCount = 3;
constexpr int kMaxAncestorCount = 64;

}  // namespace

std::optional<MissScope> MissTracker::record_miss(InodeId directory_id, InodeId child_id) {
  const TimePoint now = context_.runtime.get_time();
  std::vector<InodeId> path_ids;
  std::optional<MissScope> scope;
  for (int depth = 0; directory_id != 0 && depth < kMaxAncestorCount; ++depth) {
    const Inode* directory = cache_.find_inode(directory_id);
    History& history = histories_.get_or_add_value(directory_id);
    if (history.misses.has_expired(now, kScopeTimeout)) {
      history = {};
    }
    const uint32_t miss_count = history.misses.record_miss(context_, count_timeout_);
    if (!history.is_traversed && child_id != 0 &&
        std::ranges::find(history.child_ids, child_id) == history.child_ids.end()) {
      history.child_ids.push_back(child_id);
      const TimePoint* listing_time = listing_times_.find_value(directory_id);
      const bool is_listed = listing_time != nullptr && *listing_time > now - kListingTimeout;
      history.is_traversed = history.child_ids.size() >=
                             (depth == 0 || is_listed ? kChildCount : kUnlistedAncestorChildCount);
    }
    path_ids.push_back(directory_id);
    const uint64_t reclaimed_count = update_loss(path_ids);
    if (history.is_traversed || reclaimed_count != 0) {
      scope = scope.value_or(MissScope{.lowest_directory_id = directory_id});
      scope->directory_id = directory_id;
      scope->miss_count = miss_count;
      scope->reclaimed_object_count += reclaimed_count;
    }
    child_id = directory_id;
    directory_id =
        directory == nullptr || !context_.options.prefetches_trees ? 0 : directory->get_parent_id();
  }
  return scope;
}

void MissTracker::record_loss(InodeId directory_id, uint64_t object_count) {
  if (object_count == 0) {
    return;
  }
  Loss& loss = losses_.get_or_add_value(directory_id);
  loss = {.object_count = object_count + (loss.is_reclaimed ? 0 : loss.object_count)};
  // The next miss would otherwise take the tree back with the old window.
  histories_.get_or_add_value(directory_id) = {};
}

uint64_t MissTracker::update_loss(std::span<const InodeId> path_ids) {
  const InodeId ancestor_id = path_ids.back();
  if (losses_.find_value(ancestor_id) == nullptr) {
    return 0;
  }
  Loss& loss = losses_.get_or_add_value(ancestor_id);
  if (loss.is_reclaimed && loss.misses.has_expired(context_.runtime.get_time(), kBurstTimeout)) {
    loss = {};
  }
  const InodeId previous_id = std::exchange(loss.last_directory_id, path_ids.front());
  if (std::ranges::count(path_ids, previous_id) == 0 &&
      loss.misses.record_miss(context_, kBurstTimeout) >= kReclaimMissCount) {
    loss.is_reclaimed = true;
  }
  return loss.is_reclaimed ? loss.object_count : 0;
}

}  // namespace epochfs::client
