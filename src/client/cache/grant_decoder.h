#pragma once

#include <cstdint>
#include <functional>

#include "model/identifiers.h"
#include "proto/shard.pb.h"

namespace epochfs::client {

using GrantConsumer = std::function<void(proto::AcquireReply)>;
// Adds the records that a shard has omitted from a grant, or removes their leases from it, and then
// passes it to the consumer. A delay is safe, because it equals one in the network.
using GrantDecoder = std::function<void(proto::AcquireReply, GrantConsumer)>;

// Runs once a grant is installed, or its request has failed.
using GrantCompletion = std::function<void(uint64_t object_count)>;
// Sends a request that no operation waits for.
using BackgroundSender =
    std::function<void(ShardId, proto::AcquireRequest, GrantDecoder, GrantCompletion)>;

}  // namespace epochfs::client
