#pragma once

#include <string>
#include <vector>

#include "net/network_node.h"

namespace epochfs::net {

// Creates a client's node, with the revocations that at least half of the answering servers report.
// Any address may lead to a revoked server, which omits its own id and can report those of others.
// Blocks for up to 3 s, unless a majority of `server_addresses` agrees earlier.
[[nodiscard]] Result<std::unique_ptr<NetworkNode>> create_client_node(
    const NetworkNodeOptions& options, const std::vector<std::string>& server_addresses);

}  // namespace epochfs::net
