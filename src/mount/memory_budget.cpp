#include "mount/memory_budget.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace epochfs::mount {
namespace {

// Includes the connections to the office cache and the workers per CPU.
constexpr uint64_t kIdleBytes = 42 * kMiB;
// A request buffer and a reply buffer, or a compression context.
constexpr uint64_t kBytesPerThread = 2 * kMiB;
constexpr uint64_t kLimitBytesPerWorker = 32 * kMiB;
constexpr uint64_t kWriteDivisor = 512;
// The records of one name in InodeTable, with those of its inode there and in the client.
constexpr uint64_t kBytesPerKernelName = 320;
constexpr uint64_t kMinOpenFileCount = 8192;
// Shares of what remains. The rest covers the allocator's fragmentation.
constexpr uint64_t kClientPercent = 60;
constexpr uint64_t kKernelCachePercent = 15;

}  // namespace

MemoryBudget divide_memory_limit(uint64_t limit_bytes, uint32_t max_thread_count) {
  CHECK(limit_bytes >= kMinMemoryLimitBytes);
  const auto thread_count = static_cast<uint32_t>(
      std::min<uint64_t>(max_thread_count, limit_bytes / kLimitBytesPerWorker));
  MemoryBudget budget{.worker_count = thread_count,
                      .bulk_thread_count = std::max(thread_count, 2U)};
  budget.max_write_bytes =
      static_cast<uint32_t>(std::min(std::bit_floor(limit_bytes / kWriteDivisor), kMiB));
  const uint64_t percent_bytes =
      (limit_bytes - kIdleBytes -
       (budget.worker_count + budget.bulk_thread_count) * kBytesPerThread) /
      100;
  budget.worker_bytes = budget.worker_count * kBytesPerThread;
  budget.client_bytes = kClientPercent * percent_bytes;
  budget.kernel_name_count = kKernelCachePercent * percent_bytes / kBytesPerKernelName;
  budget.open_file_count = std::max(budget.kernel_name_count, kMinOpenFileCount);
  return budget;
}

}  // namespace epochfs::mount
