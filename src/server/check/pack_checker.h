#pragma once

#include "proto/check.pb.h"
#include "storage/record_store.h"

namespace epochfs::server {

// Adds a defect for each pack whose record contradicts its references, its copies or the totals.
void check_pack_records(const storage::RecordStore& records, proto::ReplicaCheckReply& report);

}  // namespace epochfs::server
