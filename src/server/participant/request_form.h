#pragma once

#include "base/result.h"
#include "proto/peer.pb.h"
#include "server/participant/inode_id_allocator.h"

namespace epochfs::server {

// Checks the modes, ranges and sizes in a session's request. A required range on an id that was
// never allocated fails with ESTALE.
[[nodiscard]] Result<void> check_shard_request_form(const proto::ShardRequest& request,
                                                    const InodeIdAllocator& inode_ids);

[[nodiscard]] proto::PeerReply make_shard_request_failure(const Error& error);

}  // namespace epochfs::server
