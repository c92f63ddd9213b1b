#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <span>

#include "lease/lease_segment.h"
#include "server/leases/boundary_lease_store.h"
#include "server/leases/lease_extent_index.h"
#include "server/leases/lease_segment_store.h"
#include "server/leases/lease_table_options.h"
#include "storage/record_store.h"

namespace epochfs::server {

struct LeaseRange {
  KeyRange range;
  LeaseMode mode = proto::LEASE_MODE_NONE;

  friend bool operator==(const LeaseRange&, const LeaseRange&) = default;
};

// The replicated leases of all sessions on one shard. Neither its construction nor its memory use
// depends on their number, once they are migrated to segments. The cost of an operation is
// proportional to the number of runs in its range. A visitor may read the table but not change it.
//
// A lease must not contain inode id 0 or UINT64_MAX.
class LeaseTable {
 public:
  LeaseTable(storage::RecordStore& records, const LeaseTableOptions& options);

  // LeaseSegment specifies these methods. They accept any key.
  [[nodiscard]] LeaseMode get_mode(SessionId session_id, Key key) const;
  void visit_leases(SessionId session_id, const KeyRange& range, lease::ModeVisitor visitor) const;
  [[nodiscard]] bool has_conflict(SessionId session_id, const KeyRange& range,
                                  LeaseMode mode) const;
  void visit_conflicts(SessionId session_id, const KeyRange& range, LeaseMode mode,
                       lease::HolderVisitor visitor) const;
  [[nodiscard]] bool has_other_holder(SessionId session_id, Key key) const;
  void visit_holders(Key key, absl::FunctionRef<void(SessionId)> visitor) const;

  // Deducts one from `segment_count` for each segment that begins within `range`, after its first
  // key. Returns the end of the longest prefix of `range` for which the count suffices.
  [[nodiscard]] Key consume_segments(const KeyRange& range, size_t& segment_count) const;
  // Whether `segment_count` suffices for all of `range`, and has_conflict is false. Deducts the
  // segments that it visits in the same way.
  [[nodiscard]] bool is_grantable(SessionId session_id, const KeyRange& range, LeaseMode mode,
                                  size_t& segment_count) const;
  [[nodiscard]] const LeaseTableOptions& get_options() const { return options_; }

  // Raises the keys of each range to at least its mode. The ranges must be ascending and disjoint,
  // and no other session may hold a conflicting lease.
  void raise_leases(SessionId session_id, std::span<const LeaseRange> leases);
  // Lowers the keys of each range to at most its mode. The ranges must be ascending and disjoint.
  void lower_leases(SessionId session_id, std::span<const LeaseRange> limits);
  void lower_lease(SessionId session_id, const KeyRange& range, LeaseMode limit) {
    const LeaseRange limited_range{range, limit};
    lower_leases(session_id, {&limited_range, 1});
  }
  // Performs one bounded step of lower_leases, from `begin_key` on. Returns the key at which the
  // next step must begin, or nullopt after the last step.
  [[nodiscard]] std::optional<Key> lower_leases_in_step(SessionId session_id,
                                                        std::span<const LeaseRange> limits,
                                                        Key begin_key);
  // Frees all leases of the session at once. Their records are erased by erase_ended_leases.
  void end_session(SessionId session_id);

  // Each performs one bounded step, whose progress is stored in the records.
  [[nodiscard]] bool has_ended_leases() const { return !ended_session_ids_.empty(); }
  void erase_ended_leases();
  [[nodiscard]] bool needs_migration() const { return boundaries_.has_value(); }
  // Moves leases from boundary records to segments. Requires format version 2.
  void migrate_leases();

 private:
  enum class Direction : uint8_t { kRaise, kLower };

  // Calls `visitor` with each segment that overlaps `range` and the overlap, until it returns
  // false.
  void visit_segments(
      const KeyRange& range,
      absl::FunctionRef<bool(const lease::LeaseSegment&, const KeyRange&)> visitor) const;
  // Lowering visits, and raising changes, at most `segment_count` segments. The result is that of
  // lower_leases_in_step.
  std::optional<Key> update_leases(SessionId session_id, std::span<const LeaseRange> updates,
                                   Direction direction, Key begin_key, size_t segment_count);
  // Returns the first key from `key` on at which the session may hold a lease.
  [[nodiscard]] Key skip_unheld_keys(SessionId session_id, Key key) const;

  storage::RecordStore& records_;
  const LeaseTableOptions options_;
  absl::btree_set<SessionId> ended_session_ids_;  // Their leases still have records.
  LeaseSegmentStore segments_;
  LeaseExtentIndex extents_;
  std::optional<BoundaryLeaseStore> boundaries_;  // Has the keys from segments_.get_end_key() on.
};

}  // namespace epochfs::server
