#include "client/cache/miss_tracker.h"

#include <algorithm>

namespace epochfs {
namespace {

// Longer than a program takes to use a full prefetch, or the next one would start small again.
constexpr Duration kHistoryTimeout = std::chrono::seconds(60);
constexpr size_t kMaxHistoryCount = 16384;
constexpr size_t kMaxItemCount = 4;
constexpr size_t kWideningItemCount = 3;
constexpr int kMaxAncestorCount = 64;

}  // namespace

MissScope MissTracker::record_miss(InodeId directory_id, uint64_t item, TimePoint now) {
  if (histories_.size() > kMaxHistoryCount) {
    histories_.clear();
  }
  MissScope scope;
  for (int depth = 0; directory_id != 0 && depth < kMaxAncestorCount; ++depth) {
    History& history = histories_[directory_id];
    if (history.miss_count > 0 && now - history.last_miss_time > kHistoryTimeout) {
      history = {};
    }
    ++history.miss_count;
    history.last_miss_time = now;
    if (history.items.size() < kMaxItemCount &&
        std::ranges::find(history.items, item) == history.items.end()) {
      history.items.push_back(item);
    }
    if (depth == 0 || history.items.size() >= kWideningItemCount) {
      scope = {directory_id, history.miss_count, static_cast<uint32_t>(history.items.size())};
    }
    const Inode* directory = cache_.find_inode(directory_id);
    item = directory_id;
    directory_id = directory == nullptr ? 0 : directory->get_parent_id();
  }
  return scope;
}

}  // namespace epochfs
