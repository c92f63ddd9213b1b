#include "server/participant/hot_object_change.h"

#include "base/check.h"
#include "model/hot_object.h"

namespace epochfs::server {

bool is_hot_object_change(const ShardTables& tables, const proto::ObjectChange& change) {
  return change.has_expected_version() && !change.has_access() && !change.is_unreferenced() &&
         tables.hot_objects.contains(change.inode_id());
}

proto::ObjectChange rebase_hot_object_change(const ShardTables& tables,
                                             const proto::ObjectChange& change) {
  proto::Object record;
  CHECK(tables.objects.read_inode(change.inode_id(), record), "hot inode_id={}", change.inode_id());
  DirectoryDelta delta{.time_ns = change.status().change_time_ns()};
  for (const proto::EntryChange& entry : change.entries()) {
    if (const auto child = tables.objects.find_entry(change.inode_id(), entry.name());
        child.inode_id != 0) {
      delta.count_entry(child.type, -1);
    }
    if (entry.child_id() != 0) {
      delta.count_entry(entry.child_type(), 1);
    }
  }
  proto::ObjectChange rebased;
  rebased.set_inode_id(change.inode_id());
  *rebased.mutable_expected_version() = record.status().version();
  *rebased.mutable_entries() = change.entries();
  rebased.set_allocated_status(record.release_status());
  *rebased.mutable_status()->mutable_version() = change.status().version();
  merge_directory_delta(delta, *rebased.mutable_status());
  return rebased;
}

}  // namespace epochfs::server
