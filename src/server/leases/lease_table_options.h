#pragma once

#include <cstddef>
#include <cstdint>

#include "base/units.h"

namespace epochfs::server {

// The stored format does not depend on these values. journal/lease-storage.md compares them.
struct LeaseTableOptions {
  // A segment with more runs is split. At least 4.
  size_t segment_run_count = 64;
  // The limit on the decoded segments in memory.
  uint64_t cache_bytes = 32 * kMiB;
  // The segments that one task of a release or of a session's end may visit.
  size_t step_segment_count = 256;
  // The segment boundaries that the required ranges of one grant may cross, and likewise its
  // optional ranges. The leases of kMaxGrantRecordCount scattered objects fit.
  size_t grant_segment_count = 4096;
  // The same for required ranges that cannot be shortened, because they have too few entries. The
  // leases on the names of a longer range are recalled before it is granted. It also limits a path
  // report and one step of a revocation.
  size_t max_segment_count = 8192;
};

}  // namespace epochfs::server
