#include "server/coordinator/recall_tracker.h"

#include <algorithm>

#include "model/session_timing.h"

namespace epochfs::server {
namespace {

// With the default lease, the batches that a client has in flight need about 2 Mbit/s.
constexpr int kUploadLeasePeriodCount = 8;

RecallTracker::RecallId get_recall_id(const proto::UnansweredRecall& recall) {
  return {recall.shard_id(), recall.generation()};
}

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
  if (recall_id == get_recall_id(oldest_recall_) &&
      stuck_duration_ >= get_session_timeout(lease_duration_)) {
    return true;
  }
  return get_reachable_duration(now) - std::max(recall.start_offset, progress_offset_) >=
         (is_awaiting_batch ? lease_duration_ * kUploadLeasePeriodCount
                            : get_session_timeout(lease_duration_));
}

void RecallTracker::record_renewal(TimePoint now) {
  renewal_offset_ = get_reachable_duration(now);
  renewal_time_ = now;
}

void RecallTracker::record_oldest_recall(const proto::UnansweredRecall& recall,
                                         Sequence committed_sequence, bool is_client_blocked) {
  if (get_recall_id(recall) != get_recall_id(oldest_recall_) ||
      recall.flush_sequence() != oldest_recall_.flush_sequence() ||
      recall.flush_sequence() > committed_sequence) {
    stuck_duration_ = {};
  } else if (!is_client_blocked) {
    stuck_duration_ += renewal_offset_ - oldest_recall_offset_;
  }
  oldest_recall_ = recall;
  oldest_recall_offset_ = renewal_offset_;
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
