#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"

// A chunk is a run of adjoining writes of a batch, within an aligned range of one file. A mount and
// its coordinator derive the same chunks from a serialized change set. See journal/deltas.md.
namespace epochfs::delta {

inline constexpr uint32_t kDeltaFormatVersion = 2;
inline constexpr uint64_t kMaxChunkBytes = kMiB;
inline constexpr int kMaxBaseCount = 4;  // Of one chunk.

// The size of a chunk and 44 bits of its digest. A collision only fails the check of the batch.
using ChunkId = uint64_t;

struct Chunk {
  struct Piece {
    size_t offset = 0;  // In the serialized change set.
    size_t size_bytes = 0;
  };

  std::vector<Piece> pieces;
  size_t size_bytes = 0;
};

// Omits those that are too small to encode. Accepts arbitrary input.
[[nodiscard]] std::vector<Chunk> list_chunks(std::string_view change_set);
[[nodiscard]] std::string read_chunk(const Chunk& chunk, std::string_view change_set);
// `data` must have the size of `chunk`.
void write_chunk(const Chunk& chunk, std::string_view data, std::string& change_set);

// SHA-256.
[[nodiscard]] std::string compute_digest(std::string_view data);
[[nodiscard]] ChunkId make_chunk_id(std::string_view digest, size_t size_bytes);
[[nodiscard]] inline size_t get_chunk_bytes(ChunkId id) { return (id % kMaxChunkBytes) + 1; }

}  // namespace epochfs::delta
