#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "base/result.h"
#include "model/identifiers.h"
#include "proto/model.pb.h"

namespace epochfs {

// Checks that the reads of one object's status are linearizable with its changes, whose order the
// shard decides if they overlap in time. The version in a status names the last change that it
// includes. All indexes are positions in the history.
class StatusHistory {
 public:
  enum CountField : uint8_t { kSizeBytes, kEntryCount, kSubdirectoryCount, kCountFieldCount };
  enum TimeField : uint8_t { kAccessTime, kModificationTime, kChangeTime, kTimeFieldCount };

  struct TimeRange {
    int64_t min_time_ns = INT64_MIN;
    int64_t max_time_ns = INT64_MAX;
  };
  using Version = std::pair<SessionId, Sequence>;
  // What one mutation did to the status.
  struct Change {
    Version version;
    size_t start_index = 0;  // It follows each other change whose `visible_index` is at most this.
    size_t visible_index = 0;  // Where it returned or was first observed. SIZE_MAX if never.
    std::array<int64_t, kCountFieldCount> count_deltas{};
    std::array<std::optional<TimeRange>, kTimeFieldCount> times;  // Absent if kept.
  };

  // Returns the last change if it has the same version, and otherwise appends `change`.
  // `is_last` means that it is known to follow all others.
  Change& find_or_add_change(const Change& change, bool is_last = false);
  // Reports that a call at `index` holds a lease on the status, and so follows all changes.
  void mark_visible(size_t index);
  // Fails unless `status` consists of whole changes, among them all that were visible before
  // `start_index`. Later reads must agree with it.
  Result<void> check_read(const proto::Status& status, size_t start_index, size_t end_index);
  // The same for an orphan, whose last release advances its version without a change.
  Result<void> check_orphan_read(proto::Status status, size_t start_index, size_t end_index);

 private:
  [[nodiscard]] Result<void> check_count(const Change& last, CountField field,
                                         uint64_t count) const;
  [[nodiscard]] Result<void> check_time(const Change& last, TimeField field, int64_t time_ns) const;

  std::vector<Change> changes_;
};

}  // namespace epochfs
