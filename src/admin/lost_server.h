#pragma once

#include <vector>

#include "admin/admin_connection.h"

namespace epochfs::admin {

// Tells every replica that the disks of `server_ids` are gone for good, until each shard has a
// leader that has recorded them as absent. Needs no leader. Fails if one of these servers answers,
// if a shard has no majority without them, and after `timeout`.
[[nodiscard]] Result<void> declare_servers_lost(AdminConnection& connection,
                                                const std::vector<ServerId>& server_ids,
                                                Duration timeout);

}  // namespace epochfs::admin
