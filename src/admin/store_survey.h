#pragma once

#include "admin/admin_connection.h"
#include "proto/placement.pb.h"

namespace epochfs::admin {

// Asks the healthy replicas whose stores `status` omits, as the report of a new leader or of one of
// release 0.3.0 does. A replica that does not answer no longer counts as healthy.
void add_missing_stores(AdminConnection& connection, proto::MembershipStatus& status);

}  // namespace epochfs::admin
