#pragma once

#include <google/protobuf/repeated_field.h>

#include <cstdint>

#include "model/limits.h"

namespace epochfs {

// A set of block indexes, as strictly ascending boundaries: the first index and the end index of
// each run of members.
using BlockSet = google::protobuf::RepeatedField<uint64_t>;

// The block indexes from `begin` up to, but excluding, `end`.
struct BlockRun {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// Returns the number of blocks that `size_bytes` bytes occupy.
constexpr uint64_t get_block_count(uint64_t size_bytes) {
  return (size_bytes + kBlockBytes - 1) / kBlockBytes;
}

// Whether `set` has the form above, and no member at or after `end_index`.
[[nodiscard]] bool is_valid_block_set(const BlockSet& set, uint64_t end_index);

[[nodiscard]] inline int get_run_count(const BlockSet& set) { return set.size() / 2; }
[[nodiscard]] inline BlockRun get_run(const BlockSet& set, int run_index) {
  return {set[2 * run_index], set[(2 * run_index) + 1]};
}

// Returns the first index from `first_index` on whose membership is `is_member`, or UINT64_MAX.
[[nodiscard]] uint64_t find_block(const BlockSet& set, uint64_t first_index, bool is_member);
[[nodiscard]] inline bool contains_block(const BlockSet& set, uint64_t block_index) {
  return !set.empty() && find_block(set, block_index, true) == block_index;
}

// Each does nothing if `run` is empty.
void insert_blocks(BlockSet& set, const BlockRun& run);
void erase_blocks(BlockSet& set, const BlockRun& run);

}  // namespace epochfs
