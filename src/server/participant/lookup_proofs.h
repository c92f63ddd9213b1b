#pragma once

#include "proto/shard.pb.h"
#include "server/shard_context.h"

// See proto::LookupProof. `credential` must be restricted.

namespace epochfs::server {

// Covers the fresh ids of `grant`, and each object whose access key it leases.
void add_lookup_proofs(ShardContext& context, const proto::Credential& credential,
                       const proto::AcquireRequest& request, proto::AcquireReply& grant);
// Returns 0 unless `request` has a valid proof.
[[nodiscard]] InodeId find_proven_object(ShardContext& context, const proto::Credential& credential,
                                         const proto::AcquireRequest& request);

}  // namespace epochfs::server
