#include "model/hot_object.h"

#include <algorithm>

namespace epochfs {
namespace {

// Returns the new change time, which is at least `time_ns`.
int64_t advance_change_time(int64_t time_ns, proto::Status& status) {
  // A program that holds a time as floating-point seconds can still see this difference.
  constexpr int64_t kMinStepNs = 1000;
  status.set_change_time_ns(
      std::max(time_ns, std::min(status.change_time_ns(), INT64_MAX - kMinStepNs) + kMinStepNs));
  return status.change_time_ns();
}

}  // namespace

void merge_directory_delta(const DirectoryDelta& delta, proto::Status& status) {
  status.set_modification_time_ns(advance_change_time(delta.time_ns, status));
  delta.add_counts_to(status);
}

void merge_time_updates(const proto::Status& change, proto::Status& status) {
  const int64_t current_time_ns = advance_change_time(change.change_time_ns(), status);
  const auto select_time = [&](proto::TimeUpdate update, int64_t given_ns, int64_t stored_ns) {
    if (update == proto::TIME_UPDATE_CURRENT) {
      return current_time_ns;
    }
    return update == proto::TIME_UPDATE_GIVEN ? given_ns : stored_ns;
  };
  status.set_access_time_ns(
      select_time(change.access_time_update(), change.access_time_ns(), status.access_time_ns()));
  status.set_modification_time_ns(select_time(change.modification_time_update(),
                                              change.modification_time_ns(),
                                              status.modification_time_ns()));
}

}  // namespace epochfs
