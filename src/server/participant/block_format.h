#pragma once

#include "proto/shard.pb.h"
#include "server/shard_context.h"

namespace epochfs::server {

// Converts the blocks of `reply` from `first_index` on to `format`. They belong to the file with
// `status`, which the requester may read. Below kSecretFormatVersion they remain plain data.
void apply_block_format(ShardContext& context, proto::BlockFormat format, InodeId inode_id,
                        const proto::Status& status, int first_index,
                        proto::ReadBlocksReply& reply);

// Has no effect on data that is too short for the office cache.
void replace_data_with_cache_key(std::string_view salt, proto::Block& block);

}  // namespace epochfs::server
