#include "client/prefetch/miss_tracker.h"

#include <algorithm>

namespace epochfs::client {
namespace {

// Longer than a program takes to use a full prefetch, or the next one would start small again.
constexpr Duration kHistoryTimeout = std::chrono::seconds(60);
constexpr Duration kListingTimeout = std::chrono::seconds(5);
// The children with misses that make a directory traversed. More are needed for an ancestor that
// the program has not listed, because independent paths may share it.
constexpr size_t kChildCount = 2;
constexpr size_t kUnlistedAncestorChildCount = 3;
constexpr int kMaxAncestorCount = 64;

}  // namespace

std::optional<MissScope> MissTracker::record_miss(InodeId directory_id, InodeId child_id,
                                                  TimePoint now) {
  std::optional<MissScope> scope;
  for (int depth = 0; directory_id != 0 && depth < kMaxAncestorCount; ++depth) {
    const Inode* directory = cache_.find_inode(directory_id);
    History& history = histories_.get_or_add_value(directory_id);
    if (history.miss_count > 0 && now - history.last_miss_time > kHistoryTimeout) {
      history = {};
    }
    ++history.miss_count;
    history.last_miss_time = now;
    if (!history.is_traversed && child_id != 0 &&
        std::ranges::find(history.child_ids, child_id) == history.child_ids.end()) {
      history.child_ids.push_back(child_id);
      const TimePoint* listing_time = listing_times_.find_value(directory_id);
      const bool is_listed = listing_time != nullptr && *listing_time > now - kListingTimeout;
      history.is_traversed = history.child_ids.size() >=
                             (depth == 0 || is_listed ? kChildCount : kUnlistedAncestorChildCount);
    }
    if (history.is_traversed) {
      scope = {directory_id, scope ? scope->lowest_directory_id : directory_id, history.miss_count};
    }
    child_id = directory_id;
    directory_id = directory == nullptr || !includes_ancestors_ ? 0 : directory->get_parent_id();
  }
  return scope;
}

}  // namespace epochfs::client
