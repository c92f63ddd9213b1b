#include "simulation/merged_time.h"

#include <algorithm>

#include "simulation/violation.h"

namespace epochfs {

void MergedTime::add_update(const Update& update) {
  for (Candidate& candidate : candidates_) {
    if (&candidate == &candidates_.front() || candidate.update.return_index < update.start_index) {
      candidate.overwrite_index =
          std::min(candidate.overwrite_index.value_or(SIZE_MAX), update.return_index);
    }
  }
  candidates_.push_back({update});
}

Result<void> MergedTime::check_read(std::string_view name, int64_t time_ns,
                                    std::optional<size_t> start_index) const {
  const auto is_match = [&](const Candidate& candidate) {
    return candidate.update.min_time_ns <= time_ns && time_ns <= candidate.update.max_time_ns &&
           (!candidate.overwrite_index ||
            (start_index && candidate.overwrite_index >= start_index));
  };
  if (std::ranges::none_of(candidates_, is_match)) {
    return make_violation("{}={} is outdated, or was never set", name, time_ns);
  }
  return {};
}

}  // namespace epochfs
