#include "server/participant/hot_object_change.h"

#include "base/check.h"
#include "model/data_version.h"
#include "model/hot_object.h"

namespace epochfs::server {
namespace {

DirectoryDelta get_directory_delta(const ShardObjectStore& objects,
                                   const proto::ObjectChange& change) {
  DirectoryDelta delta{.time_ns = change.status().change_time_ns()};
  for (const proto::EntryChange& entry : change.entries()) {
    if (const auto child = objects.find_entry(change.inode_id(), entry.name());
        child.inode_id != 0) {
      delta.count_entry(child.type, -1);
    }
    if (entry.child_id() != 0) {
      delta.count_entry(entry.child_type(), 1);
    }
  }
  return delta;
}

void merge_change(const ShardObjectStore& objects, proto::FileType type,
                  const proto::ObjectChange& change, proto::Status& status) {
  const proto::Version& version = change.status().version();
  advance_version(status, version.session_id(), version.sequence());
  if (type == proto::FILE_TYPE_DIRECTORY) {
    merge_directory_delta(get_directory_delta(objects, change), status);
  } else {
    merge_time_updates(change.status(), status);
  }
}

}  // namespace

bool is_hot_object_change(const ShardTables& tables, const proto::ObjectChange& change) {
  return change.has_expected_version() && !change.has_access() && !change.is_unreferenced() &&
         tables.hot_objects.contains(change.inode_id());
}

proto::ObjectChange rebase_hot_object_change(const ShardTables& tables,
                                             const proto::ObjectChange& change) {
  proto::Object record;
  CHECK(tables.objects.read_inode(change.inode_id(), record), "hot inode_id={}", change.inode_id());
  proto::ObjectChange rebased;
  rebased.set_inode_id(change.inode_id());
  *rebased.mutable_expected_version() = record.status().version();
  *rebased.mutable_entries() = change.entries();
  rebased.set_allocated_status(record.release_status());
  merge_change(tables.objects, record.access().type(), change, *rebased.mutable_status());
  return rebased;
}

void merge_into_later_snapshots(ShardTables& tables, const proto::ObjectChange& change) {
  tables.versions.update_later_versions(change.inode_id(), [&](proto::Object& record) {
    merge_change(tables.objects, record.access().type(), change, *record.mutable_status());
  });
}

}  // namespace epochfs::server
