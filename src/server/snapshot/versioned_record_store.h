#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>

#include "server/snapshot/snapshot_state.h"
#include "storage/forwarding_record_store.h"

namespace epochfs::server {

// Copy-on-write for the inode, entry, block header and garbage records. Before it changes one, it
// saves the old value for the newest snapshot up to the write's snapshot number, unless that or a
// later snapshot has the key. So a part that arrives late also appears in the later snapshots.
//
// An object's inode record is saved before its other records. If it was absent, those are not
// saved.
class VersionedRecordStore final : public storage::ForwardingRecordStore {
 public:
  // The user calls SnapshotState::store_changes after writing.
  VersionedRecordStore(storage::RecordStore& records, SnapshotState& state)
      : ForwardingRecordStore(records), records_(records), state_(state) {}

  // Sets the snapshot number of the part that the following writes apply. Without one, a write
  // counts as a part of its object's last change, as the erasure of garbage must.
  void set_part_number(std::optional<SnapshotNumber> number);

  void put_record(std::string_view key, std::string value) override;
  void erase_record(std::string_view key) override;

  // For a hot object, whose parts can arrive out of order. Calls `update` for each version of the
  // inode record that a part with a higher number has saved. It must not change the record's cost.
  void update_later_versions(InodeId inode_id, absl::FunctionRef<void(proto::Object&)> update);

  // Moves up to `count_limit` undo records of a deleted snapshot to its predecessor, or erases
  // them.
  void erase_deleted_snapshots(uint64_t count_limit);

 private:
  struct Version {
    SnapshotNumber number = 0;
    std::string value;
  };
  // What is known of the object that was written last.
  struct Owner {
    InodeId inode_id = 0;
    SnapshotNumber write_number = 0;
    SnapshotNumber saved_number = 0;  // The snapshot to which `is_present` applies.
    bool is_present = false;
  };

  // Returns the first undo record of `key` from `first_number` on.
  [[nodiscard]] std::optional<Version> find_version(SnapshotNumber first_number,
                                                    std::string_view key) const;
  [[nodiscard]] bool has_object(SnapshotNumber number, InodeId inode_id) const;
  [[nodiscard]] SnapshotNumber find_last_change_number(InodeId inode_id) const;
  void preserve_record(std::string_view key, bool is_erasure);
  // These three return false if the snapshot was dropped for lack of space.
  [[nodiscard]] bool save_with_owner(SnapshotNumber number, std::string_view key, bool is_erasure);
  [[nodiscard]] bool save_record(SnapshotNumber number, std::string_view key, bool is_erasure);
  [[nodiscard]] bool add_version(SnapshotNumber number, std::string_view key, std::string value,
                                 bool is_erasure);
  void erase_version(SnapshotNumber number, std::string_view key, std::string value);

  storage::RecordStore& records_;
  SnapshotState& state_;
  std::optional<SnapshotNumber> part_number_;
  Owner owner_;
};

}  // namespace epochfs::server
