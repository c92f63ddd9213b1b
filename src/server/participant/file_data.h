#pragma once

#include "base/result.h"
#include "model/space.h"
#include "proto/model.pb.h"
#include "proto/shard.pb.h"
#include "server/participant/shard_block_store.h"

// File content, inline or in blocks. `record` is the file's inode record before the change, and is
// empty for a new file.
namespace epochfs::server {

// Records that cost `added` replace records that cost `removed`.
struct UsageChange {
  Space added;
  Space removed;
};

// Adds the cost of the truncation, the punches and the writes of `change` to `usage`, apart from
// that of the blocks which it removes whole.
void measure_data_change(const ShardBlockStore& blocks, const proto::Object& record,
                         const proto::ObjectChange& change, UsageChange& usage);

// Applies the truncation, the punches and the writes to `blocks` and to the inline data of
// `record`. Moves the data out of `change`. Returns the cost of the whole blocks that it has
// erased. It may leave garbage.
[[nodiscard]] Space apply_data_change(ShardBlockStore& blocks, proto::Object& record,
                                      proto::ObjectChange& change);

// Appends the stored blocks in `range` to `reply`, and their size to `total_bytes`. Fails once that
// exceeds kMaxReadBytes.
[[nodiscard]] Result<void> read_file_blocks(const ShardBlockStore& blocks,
                                            const proto::Object& record,
                                            const proto::BlockRange& range,
                                            proto::ReadBlocksReply& reply, uint64_t& total_bytes);

}  // namespace epochfs::server
