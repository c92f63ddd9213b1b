#include "server/coordinator/recall_tracker.h"

#include <algorithm>

#include "model/session_timing.h"

namespace epochfs::server {
namespace {

// With the default lease, the batches that a client has in flight need about 2 Mbit/s.
constexpr int kUploadLeasePeriodCount = 8;

}  // namespace

bool RecallTracker::record_recall(const RecallId& recall_id, TimePoint now,
                                  bool is_awaiting_batch) {
  // A recall ends without a release if its shard changes leaders, or its repetition crossed one.
  if (now >= next_pruning_time_) {
    std::erase_if(recalls_, [&](const auto& element) {
      return now - element.second.latest_time > lease_duration_;
    });
    next_pruning_time_ = now + lease_duration_;
  }
  Recall& recall =
      recalls_.try_emplace(recall_id, Recall{get_reachable_duration(now), now}).first->second;
  recall.latest_time = now;
  return get_reachable_duration(now) - std::max(recall.start_offset, progress_offset_) >=
         (is_awaiting_batch ? lease_duration_ * kUploadLeasePeriodCount
                            : get_session_timeout(lease_duration_));
}

void RecallTracker::record_renewal(TimePoint now) {
  renewal_offset_ = get_reachable_duration(now);
  renewal_time_ = now;
}

Duration RecallTracker::get_reachable_duration(TimePoint now) const {
  return renewal_offset_ + std::min(now - renewal_time_, 2 * get_renewal_interval(lease_duration_));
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

}  // namespace epochfs::server
