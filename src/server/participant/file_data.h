#pragma once

#include "base/result.h"
#include "model/space.h"
#include "proto/model.pb.h"
#include "proto/shard.pb.h"
#include "server/participant/shard_block_store.h"

// File content, inline or in blocks. `record` is the file's inode record before the change, and is
// empty for a new file.
namespace epochfs::server {

[[nodiscard]] inline bool has_blocks(const proto::Object& record) {
  return record.status().size_bytes() > kMaxInlineDataBytes || record.keeps_first_block();
}

// Returns the blocks that the truncation of `change` removes whole. The run is empty without one.
[[nodiscard]] BlockRun get_truncated_blocks(const proto::Object& record,
                                            const proto::ObjectChange& change);

// Adds the cost of the truncation of `change` to `usage`, apart from that of the blocks which it
// removes whole.
void measure_truncation(const ShardBlockStore& blocks, const proto::Object& record,
                        const proto::ObjectChange& change, UsageChange& usage);
// Adds the cost of one write. The last write to a block accounts for all writes to it.
void measure_write(const ShardBlockStore& blocks, const proto::Object& record,
                   const proto::ObjectChange& change, int write_index, UsageChange& usage);

// Applies the truncation, and moves the data to where the new size keeps it. It also applies the
// punches if the old data is inline, and the writes if the new data is. Adds what
// measure_truncation omits to `usage`. It may leave garbage. From `format_version` 4 on, a patch
// truncates a damaged block. From 5 on, a file with a damaged block does not become inline.
void resize_file(ShardBlockStore& blocks, proto::Object& record, const proto::ObjectChange& change,
                 uint32_t format_version, UsageChange& usage);

// Appends the stored blocks in `range` to `reply`, and their size to `total_bytes`. Fails once that
// exceeds kMaxReadBytes.
[[nodiscard]] Result<void> read_file_blocks(const ShardBlockStore& blocks,
                                            const proto::Object& record,
                                            const proto::BlockRange& range,
                                            proto::ReadBlocksReply& reply, uint64_t& total_bytes);
// Like read_file_blocks, but appends only the stored length of each block. Each block of `range`
// counts as so many bytes that kMaxLengthQueryBlockCount blocks reach the limit.
[[nodiscard]] Result<void> read_block_lengths(const ShardBlockStore& blocks,
                                              const proto::Object& record,
                                              const proto::BlockRange& range,
                                              proto::ReadBlocksReply& reply, uint64_t& total_bytes);

}  // namespace epochfs::server
