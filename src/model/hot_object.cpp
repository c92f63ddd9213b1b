#include "model/hot_object.h"

#include <algorithm>

namespace epochfs {

void merge_directory_delta(const DirectoryDelta& delta, proto::Status& status) {
  // A program that holds a time as floating-point seconds can still see this difference.
  constexpr int64_t kMinStepNs = 1000;
  const int64_t time_ns = std::max(
      delta.time_ns, std::min(status.change_time_ns(), INT64_MAX - kMinStepNs) + kMinStepNs);
  status.set_modification_time_ns(time_ns);
  status.set_change_time_ns(time_ns);
  delta.add_counts_to(status);
}

}  // namespace epochfs
