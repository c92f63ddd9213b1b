#pragma once

#include <memory>
#include <string>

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

// The same for the shard's leader, which cannot reach the edge at `address`.
[[nodiscard]] std::unique_ptr<Connection> open_edge_relay(Runtime& runtime,
                                                          const std::string& address,
                                                          InboundConnection& inbound);

[[nodiscard]] ConnectOptions make_edge_connect_options(const std::string& address);

}  // namespace epochfs::server
