#pragma once

#include <set>
#include <string>
#include <vector>

#include "net/network_node.h"

namespace epochfs::net {

// Creates a client's node, with the revocations that at least half of the answering servers report.
// Any address may lead to a revoked server, which omits its own id and can report those of others.
// Blocks for up to 3 s, unless a majority of `server_addresses` agrees earlier. The node also
// gets the ids that store_local_revocations has stored for its credential.
[[nodiscard]] Result<std::unique_ptr<NetworkNode>> create_client_node(
    const NetworkNodeOptions& options, const std::vector<std::string>& server_addresses);

// Adds `credential_ids` to the file `credential_path` with the suffix ".revocations".
[[nodiscard]] Result<void> store_local_revocations(const std::filesystem::path& credential_path,
                                                   const std::set<uint64_t>& credential_ids);

}  // namespace epochfs::net
