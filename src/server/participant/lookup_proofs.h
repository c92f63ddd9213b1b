#pragma once

#include "proto/shard.pb.h"
#include "server/shard_context.h"

// See proto::LookupProof. `credential` must be restricted.

namespace epochfs::server {

// Adds one for each directory and each required object whose access record is in `grant`.
void add_lookup_proofs(ShardContext& context, const proto::Credential& credential,
                       const proto::AcquireRequest& request, proto::AcquireReply& grant);
[[nodiscard]] bool is_valid_lookup_proof(ShardContext& context, const proto::Credential& credential,
                                         const proto::LookupProof& proof);

}  // namespace epochfs::server
