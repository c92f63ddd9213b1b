#include "client/cache/cache_capacity.h"

#include <algorithm>

#include "client/cache/object_cache.h"

namespace epochfs::client {

CacheCapacity get_cache_capacity(const SessionContext& context) {
  // The product of a 1 Gbit/s link, a 60 ms round trip and a compression ratio of 4.
  constexpr uint64_t kMaxPrefetchBytes = 32 * kMiB;
  const uint64_t memory_bytes = context.get_data_limit_bytes();
  const disk_cache::DiskCacheOptions& disk = context.options.disk_cache;
  const uint64_t disk_bytes = disk.is_enabled() ? disk.capacity_bytes : 0;
  return {.object_count = ObjectCache::estimate_object_count(context.get_metadata_limit_bytes()),
          .block_count = disk.is_enabled() ? disk.max_record_count
                                           : BlockCache::get_max_block_count(memory_bytes),
          .data_bytes = std::max(memory_bytes, disk_bytes),
          .prefetch_bytes = std::min(kMaxPrefetchBytes, memory_bytes / 3),
          .retained_bytes =
              std::max(memory_bytes, disk_cache::DiskCache::get_retained_bytes(disk_bytes))};
}

}  // namespace epochfs::client
