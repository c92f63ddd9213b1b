#include "server/participant/part_applier.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "model/credential_rights.h"
#include "model/data_version.h"
#include "server/participant/change_cost.h"
#include "server/participant/hot_object_change.h"

namespace epochfs::server {
namespace {

// Applies objects until it reaches its limits. It may stop between any two objects, punched runs,
// entries or writes, and always applies at least one.
class Slice {
 public:
  Slice(ShardContext& context, ShardTables& tables, OrphanCollector& orphans, PartCursor& cursor,
        const SliceLimits& limits, bool is_disk_full)
      : records_(context.get_records()),
        tables_(tables),
        orphans_(orphans),
        cursor_(cursor),
        is_sliced_(has_sliced_format(context.get_cluster_map())),
        has_data_versions_(
            has_format_version(context.get_cluster_map(), kDataVersionFormatVersion)),
        has_format_4_(has_format_version(context.get_cluster_map(), 4)),
        format_version_(get_format_version(context.get_cluster_map())),
        is_disk_full_(is_disk_full),
        limits_(is_sliced_ ? limits : SliceLimits{}),
        start_bytes_(records_.get_pending_bytes()) {}

  // Returns whether `change` is finished.
  bool apply_object(SessionId session_id, Sequence first_sequence, proto::ObjectChange& change) {
    if (is_full()) {
      return false;
    }
    if (!cursor_.has_attributes && is_hot_object_change(tables_, change)) {
      PROBE("participant.hot_object_change");
      merge_into_later_snapshots(tables_, change);
      change = rebase_hot_object_change(tables_, change);
    }
    if (!cursor_.has_attributes && !change.has_expected_version()) {
      record_.Clear();
    } else if (!tables_.objects.read_inode(change.inode_id(), record_)) {
      // An orphan whose access key the writer did not hold was destroyed after the validation.
      PROBE("participant.change_to_destroyed_orphan");
      ++record_count_;
      return true;
    }
    if (!cursor_.has_attributes) {
      if (has_blocks(record_) &&
          !(apply_punches(change) &&
            join_garbage(change.inode_id(), get_truncated_blocks(record_, change)))) {
        return false;
      }
      apply_attributes(first_sequence, change);
      // The leases on the entries of an existing directory may be too many for one slice.
      if (change.ends_edge_backing() && (!change.has_expected_version() ||
                                         record_.access().type() != proto::FILE_TYPE_DIRECTORY)) {
        PROBE("participant.edge_backing_ended");
        tables_.leases.lower_lease(session_id, make_object_range(change.inode_id()),
                                   proto::LEASE_MODE_EXCLUSIVE);
      }
    }
    const bool is_finished = has_blocks(record_) ? apply_writes(change) : apply_entries(change);
    if (!is_finished || !change.is_unreferenced() ||
        !destroy_object(session_id, change.inode_id())) {
      tables_.objects.write_inode(change.inode_id(), record_);
      orphans_.set_orphan_state(change.inode_id(), record_.access().parent_ids().empty());
    }
    return is_finished;
  }

  [[nodiscard]] const Space& get_growth() const { return growth_; }

 private:
  [[nodiscard]] bool is_full() const {
    const uint64_t pending_bytes = records_.get_pending_bytes();
    return record_count_ >= limits_.record_count ||
           (pending_bytes > start_bytes_ && pending_bytes - start_bytes_ >= limits_.written_bytes);
  }

  void add_usage(const UsageChange& usage) {
    growth_ += usage.added - usage.removed;
    cursor_.freed_space += usage.removed - usage.added;
  }

  // Calls `apply_item(int index)` for the remaining items, and returns whether it reached the end.
  bool apply_items(int item_count, const auto& apply_item) {
    for (; std::cmp_less(cursor_.item_index, item_count); ++cursor_.item_index, ++record_count_) {
      if (is_full()) {
        return false;
      }
      apply_item(static_cast<int>(cursor_.item_index));
    }
    return true;
  }

  bool apply_punches(const proto::ObjectChange& change) {
    const BlockSet& punched = change.punched_blocks();
    for (; std::cmp_less(cursor_.item_index, get_run_count(punched));
         ++cursor_.item_index, ++record_count_) {
      const BlockRun run = get_run(punched, static_cast<int>(cursor_.item_index));
      if (is_full() || !join_garbage(change.inode_id(), run)) {
        return false;
      }
      cursor_.freed_space += tables_.blocks.discard_blocks(change.inode_id(), run);
    }
    return true;
  }

  // Prepares the discarding of `run`, and returns whether it has finished. It needs no cursor.
  bool join_garbage(InodeId inode_id, const BlockRun& run) {
    while (tables_.blocks.join_garbage(inode_id, run)) {
      ++record_count_;
      if (is_full()) {
        return false;
      }
    }
    return true;
  }

  void apply_attributes(Sequence first_sequence, proto::ObjectChange& change) {
    if (has_data_versions_) {
      assign_data_version(record_.status(), first_sequence, change);
    } else {
      change.mutable_status()->clear_data_version();
    }
    UsageChange usage;
    measure_attribute_change(tables_.blocks, record_, change, usage);
    if (change.has_access()) {
      restore_hidden_values(record_.access(), *change.mutable_access());
      if (has_format_4_) {
        tables_.former_ancestors.take_ancestors(change.inode_id(), *change.mutable_access(),
                                                is_disk_full_);
      }
      record_.set_allocated_access(change.release_access());
    }
    if (record_.access().type() == proto::FILE_TYPE_REGULAR) {
      resize_file(tables_.blocks, record_, change, format_version_, usage);
    }
    record_.set_allocated_status(change.release_status());
    add_usage(usage);
    cursor_.has_attributes = true;
    cursor_.item_index = 0;
    ++record_count_;
  }

  bool apply_writes(proto::ObjectChange& change) {
    return apply_items(change.writes_size(), [&](int index) {
      proto::DataWrite& write = *change.mutable_writes(index);
      add_usage(write.has_pack_reference()
                    ? tables_.blocks.write_packed_block(
                          change.inode_id(), write.offset() / kBlockBytes, write.pack_reference())
                    : tables_.blocks.write_range(change.inode_id(), write.offset(),
                                                 std::move(*write.mutable_data()), is_sliced_));
    });
  }

  // The entries of a slice are written together, because that fills the pages.
  bool apply_entries(const proto::ObjectChange& change) {
    const auto begin = static_cast<int>(cursor_.item_index);
    UsageChange usage;
    const bool is_finished = apply_items(change.entries_size(), [&](int index) {
      measure_entry_change(change.entries(index), usage);
    });
    tables_.objects.apply_entry_changes(change, begin, static_cast<int>(cursor_.item_index));
    add_usage(usage);
    return is_finished;
  }

  // Returns false if the object stays as an orphan.
  bool destroy_object(SessionId session_id, InodeId inode_id) {
    const KeyRange access_range = make_key_range(inode_id, kAccessPosition);
    if (!orphans_.is_used_by_others(session_id, inode_id)) {
      cursor_.freed_space += orphans_.destroy_object(inode_id, record_);
      return true;
    }
    // Only the other sessions keep the object alive from now on.
    PROBE("participant.orphan_held_by_other_session");
    tables_.leases.lower_lease(session_id, access_range, proto::LEASE_MODE_NONE);
    return false;
  }

  const storage::RecordStore& records_;
  ShardTables& tables_;
  OrphanCollector& orphans_;
  PartCursor& cursor_;
  const bool is_sliced_;
  const bool has_data_versions_;
  const bool has_format_4_;
  const uint32_t format_version_;
  const bool is_disk_full_;
  const SliceLimits limits_;
  const uint64_t start_bytes_;
  uint64_t record_count_ = 0;
  Space growth_;
  proto::Object record_;  // Of the current object.
};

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

bool PartApplier::apply_slice(SessionId session_id, proto::ChangeSet& part, PartCursor& cursor,
                              const SliceLimits& limits) {
  Slice slice(context_, tables_, orphans_, cursor, limits, ledger_.is_disk_full());
  tables_.versions.set_part_number(part.snapshot_number());
  auto& changes = *part.mutable_objects();
  auto change = std::partition_point(changes.begin(), changes.end(), [&](const auto& element) {
    return element.inode_id() < cursor.inode_id;
  });
  for (; change != changes.end(); ++change) {
    if (std::exchange(cursor.inode_id, change->inode_id()) != change->inode_id()) {
      cursor.has_attributes = false;
      cursor.item_index = 0;
    }
    if (!slice.apply_object(session_id, part.first_sequence(), *change)) {
      PROBE("participant.part_applied_partially");
      break;
    }
  }
  tables_.versions.set_part_number(std::nullopt);
  tables_.snapshots.store_changes(ledger_);
  // The grant keeps covering the remaining slices, so no other session can take their space.
  const bool is_finished = change == changes.end();
  const Space remaining_charge = get_part_charge(part) - cursor.consumed_charge;
  const Space charge =
      is_finished ? remaining_charge : get_minimum(remaining_charge, slice.get_growth());
  cursor.consumed_charge += charge;
  ledger_.consume_grant(session_id, charge);
  ledger_.update_usage(slice.get_growth(), is_finished ? cursor.freed_space : Space{});
  orphans_.schedule_step();
  return is_finished;
}

}  // namespace epochfs::server
