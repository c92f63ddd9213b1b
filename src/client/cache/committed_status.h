#pragma once

#include <vector>

#include "client/client.h"
#include "client/session.h"

namespace epochfs::client {

// Implements Client::read_committed_statuses.
void query_committed_statuses(Session& session, const std::vector<InodeId>& inode_ids,
                              const Client::StatusCallback& on_status);

}  // namespace epochfs::client
