#include "server/participant/file_data.h"

#include <algorithm>
#include <string>
#include <utility>

#include "model/block_set.h"
#include "model/file_reservation.h"
#include "model/limits.h"

namespace epochfs::server {
namespace {

constexpr uint32_t kTruncationPatchFormatVersion = 4;
constexpr uint32_t kKeptBlockFormatVersion = 5;

// Returns the offset from which no old data survives. It is at most the old and the new size.
uint64_t get_retained_bytes(const proto::Object& record, const proto::ObjectChange& change) {
  return std::min({record.status().size_bytes(), change.status().size_bytes(),
                   change.has_truncation_offset() ? change.truncation_offset() : kMaxFileBytes});
}

// Returns how many bytes of block `block_index` lie before file offset `end_offset`.
uint64_t count_bytes_before(uint64_t end_offset, uint64_t block_index) {
  const uint64_t block_offset = block_index * kBlockBytes;
  return end_offset <= block_offset ? 0 : std::min(end_offset - block_offset, kBlockBytes);
}

uint64_t get_stored_length(const ShardBlockStore& blocks, const proto::Object& record,
                           InodeId inode_id, uint64_t block_index) {
  if (has_blocks(record)) {
    return blocks.get_length(inode_id, block_index);
  }
  return block_index == 0 ? record.inline_data().size() : 0;
}

// Returns how many old bytes of the block may survive the truncation and the punches.
uint64_t get_retained_length(const proto::Object& record, const proto::ObjectChange& change,
                             uint64_t block_index) {
  return contains_block(change.punched_blocks(), block_index)
             ? 0
             : count_bytes_before(get_retained_bytes(record, change), block_index);
}

void replace_length(uint64_t old_length_bytes, uint64_t new_length_bytes, UsageChange& usage) {
  usage.removed += get_block_cost(old_length_bytes);
  usage.added += get_block_cost(new_length_bytes);
}

void shorten_block(std::string& block, uint64_t length_bytes) {
  block.resize(std::min<uint64_t>(block.size(), length_bytes));
}

// Removes the data from `retained_bytes` on, and moves the rest to where the new size keeps it.
Space truncate_and_move_data(ShardBlockStore& blocks, proto::Object& record, InodeId inode_id,
                             uint64_t retained_bytes, bool becomes_inline, bool may_patch) {
  const uint64_t boundary_index = retained_bytes / kBlockBytes;
  std::string boundary_block;
  Space erased_cost;
  if (!has_blocks(record)) {
    if (record.has_inline_data()) {
      boundary_block = std::move(*record.mutable_inline_data());
    }
    record.clear_inline_data();
  } else if (retained_bytes == record.status().size_bytes()) {
    return {};
  } else if (may_patch && !becomes_inline && retained_bytes % kBlockBytes != 0 &&
             blocks.shorten_damaged_block(inode_id, boundary_index, retained_bytes % kBlockBytes)) {
    return blocks.discard_blocks(inode_id, {boundary_index + 1, UINT64_MAX});
  } else {
    if (retained_bytes % kBlockBytes != 0) {
      boundary_block = blocks.read_block(inode_id, boundary_index);
      blocks.preserve_block(inode_id, boundary_index);  // Its erasure frees no space.
    }
    // The boundary block is erased first. It is measured as a replacement.
    erased_cost = blocks.discard_blocks(inode_id, {boundary_index, UINT64_MAX}) -
                  get_block_cost(boundary_block.size());
  }
  shorten_block(boundary_block, retained_bytes % kBlockBytes);
  if (becomes_inline) {
    record.set_inline_data(std::move(boundary_block));
  } else if (!boundary_block.empty()) {
    erased_cost += blocks
                       .write_range(inode_id, boundary_index * kBlockBytes,
                                    std::move(boundary_block), /*may_patch=*/false)
                       .removed;
  }
  return erased_cost;
}

}  // namespace

BlockRun get_truncated_blocks(const proto::Object& record, const proto::ObjectChange& change) {
  const uint64_t retained_bytes = get_retained_bytes(record, change);
  return retained_bytes == record.status().size_bytes()
             ? BlockRun{}
             : BlockRun{get_block_count(retained_bytes), UINT64_MAX};
}

void measure_truncation(const ShardBlockStore& blocks, const proto::Object& record,
                        const proto::ObjectChange& change, UsageChange& usage) {
  // The inline data, or the block in which a truncation ends.
  const uint64_t retained_bytes = get_retained_bytes(record, change);
  const uint64_t boundary_index = retained_bytes / kBlockBytes;
  const uint64_t boundary_bytes = get_retained_length(record, change, boundary_index);
  if (!has_blocks(record) ||
      (boundary_bytes != 0 && retained_bytes < record.status().size_bytes())) {
    const uint64_t length_bytes =
        get_stored_length(blocks, record, change.inode_id(), boundary_index);
    replace_length(length_bytes, std::min(length_bytes, boundary_bytes), usage);
  }
}

void measure_write(const ShardBlockStore& blocks, const proto::Object& record,
                   const proto::ObjectChange& change, int write_index, UsageChange& usage) {
  const proto::DataWrite& write = change.writes(write_index);
  const uint64_t block_index = write.offset() / kBlockBytes;
  if (write_index + 1 < change.writes_size() &&
      change.writes(write_index + 1).offset() / kBlockBytes == block_index) {
    return;
  }
  uint64_t length_bytes = get_retained_length(record, change, block_index);
  if (length_bytes != 0) {
    length_bytes =
        std::min(length_bytes, get_stored_length(blocks, record, change.inode_id(), block_index));
  }
  replace_length(length_bytes,
                 std::max(length_bytes, (write.offset() % kBlockBytes) + write.data().size()),
                 usage);
}

void resize_file(ShardBlockStore& blocks, proto::Object& record, const proto::ObjectChange& change,
                 uint32_t format_version, UsageChange& usage) {
  if (!has_blocks(record) && contains_block(change.punched_blocks(), 0)) {
    record.mutable_inline_data()->clear();
  }
  const uint64_t retained_bytes = get_retained_bytes(record, change);
  const bool is_small = change.status().size_bytes() <= kMaxInlineDataBytes;
  const bool keeps_block =
      is_small && has_blocks(record) && retained_bytes != 0 &&
      (retained_bytes == record.status().size_bytes() ||
       (format_version >= kKeptBlockFormatVersion && !blocks.is_readable(change.inode_id(), 0)));
  const bool becomes_inline = is_small && !keeps_block;
  usage.removed +=
      truncate_and_move_data(blocks, record, change.inode_id(), retained_bytes, becomes_inline,
                             format_version >= kTruncationPatchFormatVersion);
  record.set_keeps_first_block(keeps_block);
  if (becomes_inline) {
    const uint64_t length_bytes = record.inline_data().size();
    for (const proto::DataWrite& write : change.writes()) {
      overwrite_bytes(*record.mutable_inline_data(), write.offset(), write.data());
    }
    replace_length(length_bytes, record.inline_data().size(), usage);
  }
}

Result<void> read_block_lengths(const ShardBlockStore& blocks, const proto::Object& record,
                                const proto::BlockRange& range, proto::ReadBlocksReply& reply,
                                uint64_t& total_bytes) {
  const uint64_t block_count =
      std::min<uint64_t>(range.block_count(), kMaxLengthQueryBlockCount + 1);
  total_bytes += block_count * (kMaxReadBytes / kMaxLengthQueryBlockCount);
  if (total_bytes > kMaxReadBytes) {
    return make_error(std::errc::argument_list_too_long, "ranges cover more than {} blocks",
                      kMaxLengthQueryBlockCount);
  }
  const uint64_t file_block_count = get_block_count(record.status().size_bytes());
  const uint64_t begin_index = std::min(range.first_block_index(), file_block_count);
  for (uint64_t index = begin_index; index < std::min(begin_index + block_count, file_block_count);
       ++index) {
    proto::Block& block = *reply.add_blocks();
    block.set_block_index(index);
    block.set_stored_length(get_stored_length(blocks, record, range.inode_id(), index));
  }
  return {};
}

Result<void> read_file_blocks(const ShardBlockStore& blocks, const proto::Object& record,
                              const proto::BlockRange& range, proto::ReadBlocksReply& reply,
                              uint64_t& total_bytes) {
  const auto append_block = [&](proto::Block block, uint64_t length_bytes) {
    *reply.add_blocks() = std::move(block);
    total_bytes += length_bytes;
    return total_bytes <= kMaxReadBytes;
  };
  const uint64_t file_block_count = get_block_count(record.status().size_bytes());
  const uint64_t begin_index = std::min(range.first_block_index(), file_block_count);
  const uint64_t end_index = std::min(begin_index + range.block_count(), file_block_count);
  if (begin_index == end_index) {
    return {};
  }
  if (has_blocks(record)) {
    RETURN_IF_ERROR(blocks.visit_blocks(range.inode_id(), begin_index, end_index, append_block));
  } else if (!record.inline_data().empty()) {
    proto::Block block;
    block.set_inode_id(range.inode_id());
    block.set_data(record.inline_data());
    append_block(std::move(block), record.inline_data().size());
  }
  if (total_bytes > kMaxReadBytes) {
    return make_error(std::errc::argument_list_too_long,
                      "ranges cover more than {} stored bytes at inode_id={}", kMaxReadBytes,
                      range.inode_id());
  }
  return {};
}

}  // namespace epochfs::server
