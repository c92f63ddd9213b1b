#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/lifetime.h"
#include "delta/chunk.h"
#include "shared_cache/cache_client.h"

// A feature is one of the smallest hashes of a chunk's substrings, so similar chunks share features
// under any name and at any offset. For each feature the office cache has a record with the ids of
// the latest bases that have it.
namespace epochfs::client {

// The first one is `id`, which finds an equal chunk.
[[nodiscard]] std::vector<uint64_t> list_features(std::string_view chunk, delta::ChunkId id);

// `records` are those of the features of the chunk with `id`, and may have any content. Returns
// only `id` if that is a base. Otherwise each base covers the most features that the earlier ones
// lack.
[[nodiscard]] std::vector<delta::ChunkId> select_bases(
    delta::ChunkId id, std::span<const std::optional<std::string>> records);

struct FeatureEntry {
  std::string key;  // Of the record.
  delta::ChunkId base_id = 0;
};

// Adds bases to the records. Entries are lost under overload, or to another mount's update.
class FeaturePublisher {
 public:
  explicit FeaturePublisher(shared_cache::CacheClient& cache) : cache_(cache) {}

  void publish_entries(std::vector<FeatureEntry> entries);

 private:
  void update_next_records();

  shared_cache::CacheClient& cache_;
  std::deque<FeatureEntry> entries_;
  bool is_updating_ = false;
  Lifetime lifetime_;
};

}  // namespace epochfs::client
