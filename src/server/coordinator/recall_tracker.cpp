#include "server/coordinator/recall_tracker.h"

#include <algorithm>

namespace epochfs {

bool RecallTracker::record_recall(const RecallId& recall_id, TimePoint now) {
  // A recall ends without a release if its shard changes leaders, or its repetition crossed one.
  if (now >= next_pruning_time_) {
    std::erase_if(recalls_, [&](const auto& element) {
      return now - element.second.latest_time > lease_duration_;
    });
    next_pruning_time_ = now + lease_duration_;
  }
  Recall& recall = recalls_.try_emplace(recall_id, Recall{now, now}).first->second;
  recall.latest_time = now;
  return now - std::max(recall.first_time, progress_time_) >= lease_duration_;
}

void RecallTracker::record_release(const RecallId& recall_id, TimePoint now) {
  if (recalls_.erase(recall_id) != 0) {
    record_progress(now);
  }
}

std::vector<RecallTracker::RecallId> RecallTracker::list_recalls() const {
  std::vector<RecallId> recall_ids;
  recall_ids.reserve(recalls_.size());
  for (const auto& [recall_id, recall] : recalls_) {
    recall_ids.push_back(recall_id);
  }
  return recall_ids;
}

}  // namespace epochfs
