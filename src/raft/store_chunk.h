#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "storage/key_value_store.h"

namespace epochfs::raft {

// The start of an interval of a store.
struct StoreChunk {
  proto::WriteBatch batch;
  std::optional<storage::KeyInterval> damaged_interval;  // It follows the keys of `batch`.
  std::string end_key;                                   // Of both.
};

// The size of `write`, with an overhead.
[[nodiscard]] uint64_t get_write_bytes(const proto::KeyValueWrite& write);

// Reads about `limit_bytes` of records. An empty `interval.end` is unbounded.
[[nodiscard]] StoreChunk read_store_chunk(const storage::KeyValueReader& reader,
                                          const storage::KeyInterval& interval,
                                          uint64_t limit_bytes);

}  // namespace epochfs::raft
