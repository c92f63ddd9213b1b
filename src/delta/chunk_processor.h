#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/lifetime.h"
#include "delta/chunk.h"
#include "proto/session.pb.h"
#include "runtime/runtime.h"
#include "shared_cache/cache_client.h"

namespace epochfs::delta {

struct ChunkedBatch {
  proto::EncodedBatch message;
  std::vector<Chunk> chunks;  // One for each of `message.chunks`.
};

struct BaseChunk {
  ChunkId id = 0;
  std::string data;
};

using BaseMap = absl::flat_hash_map<ChunkId, std::string>;

enum class RecordKind : char { kChunk, kFeature };

// Only those who know `domain` can derive the key.
[[nodiscard]] std::string make_cache_key(std::string_view domain, RecordKind kind, uint64_t number);

// Passes each chunk of one batch, in order, to a function that runs in the background. It fetches
// their bases from a cache, a few MiB at a time, and stores the new bases there. Destroying it
// abandons the batch.
class ChunkProcessor {
 public:
  // `bases` lacks those that the cache missed. Returns the chunk if it becomes a base.
  using Function =
      std::function<std::optional<BaseChunk>(size_t chunk_index, const BaseMap& bases)>;

  // `on_done` runs as a later task, and may destroy this object.
  ChunkProcessor(Runtime& runtime, shared_cache::CacheClient& cache, std::string domain,
                 std::shared_ptr<const ChunkedBatch> batch, Function function, Task on_done);

 private:
  void fetch_next_bases();
  void process_chunks(size_t end_index, BaseMap bases);

  Runtime& runtime_;
  shared_cache::CacheClient& cache_;
  const std::string domain_;
  const std::shared_ptr<const ChunkedBatch> batch_;
  const Function function_;
  Task on_done_;
  size_t next_index_ = 0;
  Lifetime lifetime_;
};

}  // namespace epochfs::delta
