#pragma once

#include <set>

#include "admin/admin_connection.h"

namespace epochfs::admin {

// Fails if a server of the cluster uses `credential_id`, or does not prove that it uses another.
[[nodiscard]] Result<void> check_no_server_uses(AdminConnection& connection,
                                                uint64_t credential_id);

// Adds `credential_ids`, which may be empty, to the cluster's revocations, and returns all of
// those.
[[nodiscard]] Result<std::set<uint64_t>> send_revocations(AdminConnection& connection,
                                                          const std::set<uint64_t>& credential_ids);

// Returns once each server that answers has stored the revocation, and no session of a revoked
// credential is active.
[[nodiscard]] Result<void> wait_for_revocation(AdminConnection& connection, uint64_t credential_id);

// Revokes those of `credential_ids` that pass check_no_server_uses. Fails if any does not.
[[nodiscard]] Result<void> repeat_server_revocations(AdminConnection& connection,
                                                     const std::set<uint64_t>& credential_ids);

// Returns those of `server_ids` whose credential another of them lists as revoked.
[[nodiscard]] std::set<ServerId> find_revoked_servers(AdminConnection& connection,
                                                      const std::set<ServerId>& server_ids);

}  // namespace epochfs::admin
