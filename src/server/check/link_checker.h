#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <tuple>

#include "model/identifiers.h"
#include "proto/check.pb.h"

namespace epochfs::server {

// Matches the entries of one shard with its parent pointers, and finds directory cycles.
class LinkChecker {
 public:
  explicit LinkChecker(ShardId shard_id) : shard_id_(shard_id) {}

  void add_object(InodeId inode_id, const proto::Object& record);
  void add_entry(InodeId parent_id, const proto::Object& parent, InodeId child_id,
                 proto::FileType child_type);
  // Adds the defects, and the links that involve another shard. While parts are partially applied,
  // it adds every unbalanced link, because only the outboxes of all shards explain those.
  void finish_check(proto::ReplicaCheckReply& report, bool has_partial_parts);

 private:
  using Link = std::tuple<InodeId, InodeId, proto::FileType>;  // Parent, child and child type.
  struct Balance {
    int64_t count = 0;
    SessionId version_session_id = 0;
    Sequence version_sequence = 0;
  };

  void adjust_balance(const Link& link, int64_t count, const proto::Version& version);

  ShardId shard_id_;
  absl::btree_map<Link, Balance> balances_;  // Only those that are not zero.
  // A local ancestor of each directory whose parent is on this shard.
  absl::btree_map<InodeId, InodeId> ancestor_ids_;
};

}  // namespace epochfs::server
