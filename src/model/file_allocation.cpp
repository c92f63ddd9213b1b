#include "model/file_allocation.h"

#include <algorithm>

namespace epochfs {
namespace {

void limit_hole_count(BlockSet& holes) {
  while (get_run_count(holes) > kMaxHoleCount) {
    BlockRun shortest = get_run(holes, 0);
    for (int index = 1; index < get_run_count(holes); ++index) {
      const BlockRun run = get_run(holes, index);
      shortest = run.end - run.begin < shortest.end - shortest.begin ? run : shortest;
    }
    erase_blocks(holes, shortest);
  }
}

ByteRange get_hole_range(const proto::Status& status, int hole_index) {
  const BlockRun run = get_run(status.holes(), hole_index);
  return {run.begin * kBlockBytes, std::min(run.end * kBlockBytes, status.size_bytes())};
}

}  // namespace

void set_file_size(proto::Status& status, uint64_t size_bytes) {
  const uint64_t old_size_bytes = status.size_bytes();
  status.set_size_bytes(size_bytes);
  BlockSet& holes = *status.mutable_holes();
  if (size_bytes > old_size_bytes) {
    insert_blocks(holes, {get_block_count(old_size_bytes), get_block_count(size_bytes)});
    limit_hole_count(holes);
  } else {
    erase_blocks(holes, {get_block_count(size_bytes), UINT64_MAX});
  }
}

void mark_written(proto::Status& status, const ByteRange& range) {
  BlockSet& holes = *status.mutable_holes();
  const uint64_t first_block_index = range.begin / kBlockBytes;
  insert_blocks(holes, {get_block_count(status.size_bytes()), first_block_index});
  erase_blocks(holes, {first_block_index, get_block_count(range.end)});
  limit_hole_count(holes);
  status.set_size_bytes(std::max(status.size_bytes(), range.end));
}

BlockRun get_covered_blocks(const proto::Status& status, const ByteRange& range) {
  const uint64_t begin = get_block_count(range.begin);
  const uint64_t end = range.end >= status.size_bytes() ? get_block_count(status.size_bytes())
                                                        : range.end / kBlockBytes;
  return {begin, std::max(begin, end)};
}

void mark_punched(proto::Status& status, const ByteRange& range) {
  insert_blocks(*status.mutable_holes(), get_covered_blocks(status, range));
  limit_hole_count(*status.mutable_holes());
}

uint64_t get_allocated_bytes(const proto::Status& status) {
  uint64_t allocated_bytes = status.size_bytes() + status.reserved_bytes();
  for (int index = 0; index < get_run_count(status.holes()); ++index) {
    const ByteRange hole = get_hole_range(status, index);
    allocated_bytes -= hole.end - hole.begin;
  }
  return allocated_bytes;
}

std::optional<uint64_t> find_data_offset(const proto::Status& status, uint64_t offset) {
  if (offset >= status.size_bytes()) {
    return std::nullopt;
  }
  const uint64_t data_offset =
      find_block(status.holes(), offset / kBlockBytes, false) * kBlockBytes;
  return data_offset < status.size_bytes() ? std::optional(std::max(offset, data_offset))
                                           : std::nullopt;
}

std::optional<uint64_t> find_hole_offset(const proto::Status& status, uint64_t offset) {
  if (offset >= status.size_bytes()) {
    return std::nullopt;
  }
  const uint64_t block_index = find_block(status.holes(), offset / kBlockBytes, true);
  return block_index == UINT64_MAX ? status.size_bytes()
                                   : std::max(offset, block_index * kBlockBytes);
}

}  // namespace epochfs
