#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "base/units.h"
#include "model/identifiers.h"
#include "proto/session.pb.h"

namespace epochfs::server {

// The recalls that the shards keep repeating to one session.
class RecallTracker {
 public:
  using RecallId = std::pair<ShardId, uint64_t>;  // With the generation.

  RecallTracker(Duration lease_duration, TimePoint now)
      : lease_duration_(lease_duration), renewal_time_(now) {}

  // Returns whether the recall has been outstanding for a session timeout without any progress.
  // With `is_awaiting_batch` the limit is several lease periods, because a slow link shows no
  // progress until a whole batch has arrived.
  bool record_recall(const RecallId& recall_id, TimePoint now, bool is_awaiting_batch = false);
  // Call it after record_renewal. The client's oldest recall is stuck while it needs no further
  // commit. Other commits and releases are then no progress for it. `is_client_blocked` excludes
  // the time since the previous renewal.
  void record_oldest_recall(const proto::UnansweredRecall& recall, Sequence committed_sequence,
                            bool is_client_blocked);
  void record_release(const RecallId& recall_id, TimePoint now);
  // A long gap between two renewals means that the client was unreachable. Only two renewal
  // intervals of each gap count against its recalls.
  void record_renewal(TimePoint now);
  void record_progress(TimePoint now) { progress_offset_ = get_reachable_duration(now); }

  [[nodiscard]] std::vector<RecallId> list_recalls() const;

 private:
  struct Recall {
    Duration start_offset{};
    TimePoint latest_time;
  };

  // A clock that stops while the client is unreachable. The offsets are readings of it.
  [[nodiscard]] Duration get_reachable_duration(TimePoint now) const;

  Duration lease_duration_;
  std::map<RecallId, Recall> recalls_;
  TimePoint renewal_time_;
  Duration renewal_offset_{};
  Duration progress_offset_{};
  proto::UnansweredRecall oldest_recall_;
  Duration oldest_recall_offset_{};  // Of its latest report.
  Duration stuck_duration_{};        // Of `oldest_recall_`.
  TimePoint next_pruning_time_ = TimePoint::min();
};

}  // namespace epochfs::server
