#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/units.h"

namespace epochfs::disk_cache {

// The memory of the index for one record: 32 bytes in a B-tree whose nodes are 3/4 full.
inline constexpr uint64_t kIndexBytesPerRecord = 44;

// Which records DiskCache::try_read_record reads on the calling thread.
enum class SynchronousReads : uint8_t {
  kNone,
  kResident,  // Those in the kernel's page cache.
  kAll,       // For the simulator, whose runs must not depend on the page cache.
};

struct DiskCacheOptions {
  std::string path;  // An absolute path. The directory is created with mode 0700.
  // Records that were stored under another identity are removed.
  std::string identity;
  uint64_t capacity_bytes = 8 * kGiB;
  uint64_t max_record_count = 1U << 20U;
  uint64_t write_queue_bytes = 64 * kMiB;
  // While the file system has less available, each attempt to write evicts a segment instead.
  uint64_t min_free_bytes = 0;
  // Waits until the disk has accepted each write, so that no burst of write-back delays the
  // synchronous writes of a log on the same disk.
  bool is_write_through = false;
  SynchronousReads synchronous_reads = SynchronousReads::kNone;
  // If no read completes for this long, all reads are misses until one does.
  std::optional<Duration> read_timeout;
  // Whether a record that is read shortly before its eviction is copied to the newest segment. The
  // copies take space, so a scan of more than 3/4 of the capacity evicts what it has yet to read.
  bool renews_read_records = true;

  [[nodiscard]] bool is_enabled() const { return !path.empty() && capacity_bytes != 0; }
};

}  // namespace epochfs::disk_cache
