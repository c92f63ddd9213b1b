#pragma once

#include <span>
#include <string>
#include <vector>

#include "client/cache/block_cache.h"
#include "shared_cache/cache_client.h"

// A *hint* says that the office cache probably has a block. Its key needs no answer of a shard, so
// a mount knows in advance whether to ask the shard for the block's cache key or for its data.
namespace epochfs::client {

[[nodiscard]] std::vector<std::string> make_hint_keys(std::span<const VersionedBlock> blocks);

// Puts `values`, and then the hints of `blocks`. A hint is put even if its value was not, because
// other mounts may wait for it.
void put_office_blocks(
    shared_cache::CacheClient& cache, std::vector<shared_cache::KeyValue> values,
    std::span<const VersionedBlock> blocks, Task on_done = [] {});

}  // namespace epochfs::client
