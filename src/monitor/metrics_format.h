#pragma once

#include <string>
#include <vector>

#include "base/metrics.h"

namespace epochfs::monitor {

// Returns `metrics` in the text format of Prometheus, each name with the prefix `epochfs_`.
[[nodiscard]] std::string format_metrics(const std::vector<Metric>& metrics);

}  // namespace epochfs::monitor
