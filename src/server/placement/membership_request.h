#pragma once

#include "base/result.h"
#include "proto/placement.pb.h"

namespace epochfs::server {

// Returns `map` with the servers and edges that `request` asks for, and with the same version. It
// moves no replica. Repeating a request changes nothing.
[[nodiscard]] Result<proto::ClusterMap> apply_membership_request(
    proto::ClusterMap map, const proto::MembershipRequest& request);

}  // namespace epochfs::server
