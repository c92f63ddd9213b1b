#include "server/participant/part_applier.h"

#include <utility>

#include "base/probe.h"
#include "model/credential_rights.h"
#include "server/participant/change_cost.h"
#include "server/participant/hot_directory_change.h"

namespace epochfs::server {
namespace {

// Applies `change` to the entries, to the blocks and to `record`, which it does not store.
// Returns the cost of the whole blocks that it has erased.
Space apply_object_change(ShardTables& tables, proto::Object& record, proto::ObjectChange& change) {
  if (change.has_access()) {
    restore_hidden_values(record.access(), *change.mutable_access());
    record.set_allocated_access(change.release_access());
  }
  const Space erased_cost = record.access().type() == proto::FILE_TYPE_REGULAR
                                ? apply_data_change(tables.blocks, record, change)
                                : Space{};
  tables.objects.apply_entry_changes(change);
  record.set_allocated_status(change.release_status());
  return erased_cost;
}

}  // namespace

void PartApplier::create_root_directory(const proto::ClusterMap& cluster_map,
                                        int64_t wall_time_ns) {
  proto::Object record;
  if (tables_.objects.read_inode(kRootInodeId, record)) {
    return;
  }
  proto::Access& access = *record.mutable_access();
  access.set_type(proto::FILE_TYPE_DIRECTORY);
  access.set_mode(0755);
  access.set_user_id(cluster_map.root_user_id());
  access.set_group_id(cluster_map.root_group_id());
  access.add_parent_ids(kRootInodeId);
  proto::Status& status = *record.mutable_status();
  // No session has id 0, so no mutation can produce this version.
  status.mutable_version()->set_sequence(1);
  status.set_access_time_ns(wall_time_ns);
  status.set_modification_time_ns(wall_time_ns);
  status.set_change_time_ns(wall_time_ns);
  tables_.objects.write_inode(kRootInodeId, record);
  ledger_.update_usage(get_object_cost(access), {});
}

void PartApplier::apply_part(SessionId session_id, proto::ChangeSet part) {
  ledger_.consume_grant(session_id, get_part_charge(part));
  UsageChange usage;
  proto::Object record;
  for (proto::ObjectChange& change : *part.mutable_objects()) {
    const InodeId inode_id = change.inode_id();
    if (is_hot_directory_change(tables_, change)) {
      PROBE("participant.hot_directory_change");
      change = rebase_hot_directory_change(tables_, change);
    }
    if (!change.has_expected_version()) {
      record.Clear();
    } else if (!tables_.objects.read_inode(inode_id, record)) {
      // An orphan whose access key the writer did not hold was destroyed after the validation.
      PROBE("participant.change_to_destroyed_orphan");
      continue;
    }
    measure_object_change(tables_.blocks, record, change, usage);
    usage.removed += apply_object_change(tables_, record, change);

    const KeyRange access_range = make_key_range(inode_id, kAccessPosition);
    if (change.is_unreferenced()) {
      if (!tables_.leases.has_other_holder(session_id, access_range.begin)) {
        usage.removed += orphans_.destroy_object(inode_id, record);
        continue;
      }
      // Only the other sessions keep the object alive from now on.
      PROBE("participant.orphan_held_by_other_session");
      tables_.leases.lower_lease(session_id, access_range, proto::LEASE_MODE_NONE);
    }
    tables_.objects.write_inode(inode_id, record);
    orphans_.set_orphan_state(inode_id, record.access().parent_ids().empty());
  }
  ledger_.update_usage(usage.added, usage.removed);
  orphans_.schedule_step();
}

}  // namespace epochfs::server
