#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace epochfs {

// The values that one timestamp of a hot file may have. The shard decides the order of updates that
// overlap in time. All indexes are positions in the history.
class MergedTime {
 public:
  struct Update {
    int64_t min_time_ns = INT64_MIN;
    int64_t max_time_ns = INT64_MAX;
    size_t start_index = 0;
    size_t return_index = 0;  // SIZE_MAX if the call never returned.
  };

  // `time_ns` is the value before the first update, if that is known.
  explicit MergedTime(std::optional<int64_t> time_ns)
      : candidates_{{{time_ns.value_or(INT64_MIN), time_ns.value_or(INT64_MAX)}}} {}

  void add_update(const Update& update);
  // Fails if no update can have set `time_ns`, or if a later one had returned at `start_index`.
  // Without `start_index`, the read holds a lease and follows all updates.
  [[nodiscard]] Result<void> check_read(std::string_view name, int64_t time_ns,
                                        std::optional<size_t> start_index) const;

 private:
  struct Candidate {
    Update update;
    std::optional<size_t> overwrite_index;  // The first return of an update that follows it.
  };

  std::vector<Candidate> candidates_;
};

}  // namespace epochfs
