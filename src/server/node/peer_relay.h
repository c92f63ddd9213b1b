#pragma once

#include <memory>

#include "runtime/runtime.h"
#include "server/requester.h"
#include "server/shard_node.h"

namespace epochfs::server {

// Connects to `leader_id` on behalf of another shard or a client that cannot reach it. The caller
// sends the messages of `inbound` on the result, whose replies and closure are passed to `inbound`.
// `inbound` must own the result.
[[nodiscard]] std::unique_ptr<Connection> open_peer_relay(Runtime& runtime,
                                                          const ShardNodeOptions& options,
                                                          ServerId leader_id,
                                                          InboundConnection& inbound);

}  // namespace epochfs::server
