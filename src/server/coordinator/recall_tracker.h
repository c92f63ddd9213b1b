#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/units.h"
#include "model/identifiers.h"

namespace epochfs::server {

// The recalls that the shards keep repeating to one session.
class RecallTracker {
 public:
  using RecallId = std::pair<ShardId, uint64_t>;  // With the generation.

  explicit RecallTracker(Duration lease_duration) : lease_duration_(lease_duration) {}

  // Returns whether the recall has been outstanding for a session timeout without any progress.
  // With `is_awaiting_batch` the limit is several lease periods, because a slow link shows no
  // progress until a whole batch has arrived.
  bool record_recall(const RecallId& recall_id, TimePoint now, bool is_awaiting_batch = false);
  void record_release(const RecallId& recall_id, TimePoint now);
  // A long gap between two renewals means that the client was unreachable. That time does not count
  // against its recalls, up to one lease period for each.
  void record_renewal(TimePoint now);
  void record_progress(TimePoint now) { progress_time_ = now; }

  [[nodiscard]] std::vector<RecallId> list_recalls() const;

 private:
  struct Recall {
    TimePoint first_time;
    TimePoint latest_time;
    Duration unreachable_duration{};
  };

  Duration lease_duration_;
  std::map<RecallId, Recall> recalls_;
  std::optional<TimePoint> renewal_time_;
  TimePoint progress_time_ = TimePoint::min();
  TimePoint next_pruning_time_ = TimePoint::min();
};

}  // namespace epochfs::server
