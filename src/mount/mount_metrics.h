#pragma once

#include "base/metrics.h"
#include "fuse/handlers/fuse_adapter.h"

namespace epochfs::mount {

// Adds the metrics of a mount's client and of its kernel requests. Must be called from a task.
void add_mount_metrics(fuse::FuseAdapter& adapter, MetricList& list);

}  // namespace epochfs::mount
