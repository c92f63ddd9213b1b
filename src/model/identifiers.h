#pragma once

#include <cstdint>

namespace epochfs {

using InodeId = uint64_t;
using SessionId = uint64_t;
using ShardId = uint32_t;
using ServerId = uint32_t;
using Sequence = uint64_t;

// Holds the root directory and the space pool.
inline constexpr ShardId kRootShardId = 0;
inline constexpr InodeId kRootInodeId = 1;

// The high bits of an inode id name its shard, and those of a session id its home shard. Neither
// kind of id is ever 0 or reused.
inline constexpr int kShardIdShift = 48;

constexpr ShardId get_shard_id(uint64_t inode_or_session_id) {
  return static_cast<ShardId>(inode_or_session_id >> kShardIdShift);
}

constexpr uint64_t make_id(ShardId shard_id, uint64_t counter) {
  return (uint64_t{shard_id} << kShardIdShift) | counter;
}

}  // namespace epochfs
