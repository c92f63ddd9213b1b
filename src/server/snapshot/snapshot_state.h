#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "proto/snapshot.pb.h"
#include "server/snapshot/snapshot_view.h"
#include "server/space_ledger.h"

namespace epochfs::server {

inline constexpr uint64_t kMinHeadroomBytes = kMiB;
inline constexpr uint64_t kMaxHeadroomBytes = kGiB;

// Which snapshots exist on one shard, and the space that they hold. The ledger counts the retained
// bytes, the reservation and the headroom as used. An undo record is paid from one of the latter
// two or by the erasure of its original, so retention never raises the used space.
class SnapshotState {
 public:
  explicit SnapshotState(storage::RecordStore& records);

  [[nodiscard]] SnapshotNumber get_last_number() const { return record_.last_number(); }
  [[nodiscard]] bool contains_snapshot(SnapshotNumber number) const {
    return number != 0 && find_newest_snapshot(number) == number;
  }
  // Returns the newest existing snapshot up to `max_number`, or 0.
  [[nodiscard]] SnapshotNumber find_newest_snapshot(SnapshotNumber max_number = UINT64_MAX) const;
  // Has an element for each snapshot that may have undo records, even if it is deleted.
  [[nodiscard]] const std::map<SnapshotNumber, uint64_t>& get_retained_bytes() const {
    return retained_bytes_;
  }
  // Returns the oldest deleted snapshot that may have undo records, or 0.
  [[nodiscard]] SnapshotNumber find_deleted_snapshot() const;
  // Fails with ESTALE if the snapshot does not exist.
  [[nodiscard]] Result<SnapshotView> open_view(SnapshotNumber number) const;

  [[nodiscard]] SnapshotNumber get_expendable_number() const { return record_.expendable_number(); }
  [[nodiscard]] SnapshotNumber get_reserved_number() const { return record_.reserved_number(); }
  [[nodiscard]] uint64_t get_reserved_bytes() const { return record_.reserved_bytes(); }
  [[nodiscard]] uint64_t get_headroom_bytes() const { return record_.headroom_bytes(); }
  [[nodiscard]] uint64_t get_total_bytes() const;

  // Each of the following needs a call of store_changes in the same task.
  void raise_last_number(SnapshotNumber number);
  // Deletes the snapshots that `catalog` omits. It never restores one.
  void apply_catalog(const proto::SnapshotCatalog& catalog);
  void set_reservation(SnapshotNumber number, uint64_t size_bytes);
  // Sets 0 instead while no snapshot needs headroom.
  void set_headroom_bytes(uint64_t size_bytes);
  // Pays for a new undo record. If that is impossible, it deletes all snapshots without a
  // reservation, which include `number`, and returns false.
  [[nodiscard]] bool add_record(SnapshotNumber number, uint64_t size_bytes, bool is_erasure);
  // `target_number` is 0 if the undo record is erased.
  void move_record(SnapshotNumber source_number, SnapshotNumber target_number, uint64_t size_bytes);
  // For a deleted snapshot without undo records.
  void forget_snapshot(SnapshotNumber number);

  void store_changes(SpaceLedger& ledger);

 private:
  void consume_reservation(uint64_t size_bytes);
  void raise_synced_number(SnapshotNumber number);

  storage::RecordStore& records_;
  proto::ShardSnapshotRecord record_;  // Its lists are current only when it is stored.
  std::set<SnapshotNumber> existing_numbers_;
  std::map<SnapshotNumber, uint64_t> retained_bytes_;
  uint64_t stored_total_bytes_ = 0;
  bool is_changed_ = false;
};

}  // namespace epochfs::server
