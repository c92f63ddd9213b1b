#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/units.h"

namespace epochfs::storage {

// How a server divides its disk.
struct DiskBudget {
  // For the records of all its shards. The rest is the reserve for logs, compaction and ballast.
  uint64_t capacity_bytes = 0;
  // For each replica. See ReplicaOptions and StorageDirectoryOptions.
  uint64_t flush_interval_bytes = 0;
  uint64_t max_log_bytes = 0;
  uint64_t segment_bytes = 0;
  uint64_t compaction_bytes = 0;
};

// The reserve is between a quarter and a half of the disk. The logs take at most 3/8 of it, apart
// from the batches in flight. A compaction fits in the ballast. The capacity is never 0, which
// would mean no limit.
constexpr DiskBudget make_disk_budget(uint64_t disk_bytes, size_t replica_count) {
  const uint64_t reserve_bytes =
      std::clamp(replica_count * 2 * kGiB, disk_bytes / 4, disk_bytes / 2);
  const uint64_t share_bytes = reserve_bytes / std::max<size_t>(replica_count, 1);
  return {.capacity_bytes = std::max<uint64_t>(disk_bytes - reserve_bytes, 1),
          .flush_interval_bytes = std::clamp(share_bytes / 16, 256 * kKiB, 64 * kMiB),
          .max_log_bytes = std::clamp(share_bytes / 4, kMiB, 512 * kMiB),
          .segment_bytes = std::clamp(share_bytes / 32, 256 * kKiB, 16 * kMiB),
          .compaction_bytes = std::clamp(share_bytes / 32, 512 * kKiB, 48 * kMiB)};
}

}  // namespace epochfs::storage
