#pragma once

#include <cstdint>

#include "base/units.h"

namespace epochfs::mount {

// An idle daemon has about 30 MiB resident, most of it the code of shared libraries.
inline constexpr uint64_t kMinMemoryLimitBytes = 64 * kMiB;

// The division of the limit on a mount daemon's resident size. journal/memory_limit.md has the
// measurements behind it.
struct MemoryBudget {
  uint32_t worker_count = 0;       // Threads that serve the kernel.
  uint32_t bulk_thread_count = 0;  // Threads that compress and encrypt.
  // Each blocked writer holds one request, and an epoch may exceed its size by one.
  uint32_t max_write_bytes = 0;
  uint64_t worker_bytes = 0;  // For the workers, or for FUSE over io_uring in their place.
  uint64_t client_bytes = 0;
  uint64_t kernel_name_count = 0;  // See InodeTable.
  uint64_t open_file_count = 0;    // Neither the kernel nor the client can evict such a file.
};

// `limit_bytes` must be at least kMinMemoryLimitBytes. `max_thread_count` applies to each pool.
[[nodiscard]] MemoryBudget divide_memory_limit(uint64_t limit_bytes, uint32_t max_thread_count);

}  // namespace epochfs::mount
