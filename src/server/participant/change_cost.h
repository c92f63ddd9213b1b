#pragma once

#include "model/space.h"
#include "proto/model.pb.h"
#include "server/participant/file_data.h"

namespace epochfs::server {

// Adds the cost of `change` without its entries and writes to `usage`. `record` is the inode record
// before the change, and is empty for a new object. Destruction is not included, because other
// sessions may delay it.
void measure_attribute_change(const ShardBlockStore& blocks, const proto::Object& record,
                              const proto::ObjectChange& change, UsageChange& usage);
void measure_entry_change(const proto::EntryChange& entry, UsageChange& usage);

// `part` has at most one charge.
[[nodiscard]] Space get_part_charge(const proto::ChangeSet& part);

}  // namespace epochfs::server
