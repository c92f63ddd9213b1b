#include "client/cache/cache_capacity.h"

#include <algorithm>

#include "client/cache/object_cache.h"

namespace epochfs::client {

CacheCapacity get_cache_capacity(const SessionContext& context) {
  // The product of a 1 Gbit/s link, a 60 ms round trip and a compression ratio of 4.
  constexpr uint64_t kMaxPrefetchBytes = 32 * kMiB;
  const uint64_t memory_bytes = context.get_data_limit_bytes();
  const ClientOptions& options = context.options;
  return {.object_count = ObjectCache::estimate_object_count(context.get_metadata_limit_bytes()),
          .block_count = BlockCache::get_max_spilled_count(memory_bytes),
          .data_bytes = std::max(memory_bytes,
                                 options.disk_cache_path.empty() ? 0 : options.disk_cache_bytes),
          .prefetch_bytes = std::min(kMaxPrefetchBytes, memory_bytes / 3)};
}

}  // namespace epochfs::client
