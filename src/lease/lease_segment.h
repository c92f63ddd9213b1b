#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/result.h"
#include "lease/slot_set.h"
#include "model/identifiers.h"
#include "model/key.h"
#include "model/lease_mode.h"
#include "model/range_map.h"
#include "proto/lease_records.pb.h"

namespace epochfs::lease {

// No session has this id, so the lease of every session can conflict with it.
inline constexpr SessionId kNoSessionId = 0;

using ModeVisitor = absl::FunctionRef<void(const KeyRange& range, LeaseMode mode)>;
using HolderVisitor = absl::FunctionRef<void(SessionId holder_id, const KeyRange& range)>;

// The leases of all sessions on one key range. It stores each run of keys that have the same
// holders once, so its size barely depends on the number of sessions that share a run. The cost of
// an operation is proportional to the number of runs in its range. Performs no I/O. Not
// thread-safe.
//
// Every key and range in an argument must lie within get_range().
class LeaseSegment {
 public:
  explicit LeaseSegment(const KeyRange& range) : range_(range) {}

  [[nodiscard]] static Result<LeaseSegment> decode_record(const proto::LeaseSegmentRecord& record,
                                                          Key end_key);
  void encode_record(proto::LeaseSegmentRecord& record) const;

  [[nodiscard]] const KeyRange& get_range() const { return range_; }
  // May exceed the number of runs by 1.
  [[nodiscard]] size_t get_run_count() const { return holders_.get_boundary_count() + 1; }
  [[nodiscard]] uint64_t estimate_memory_bytes() const;
  // Includes every holder, and may include kNoSessionId and former holders.
  [[nodiscard]] const std::vector<SessionId>& get_session_ids() const { return session_ids_; }

  [[nodiscard]] LeaseMode get_mode(SessionId session_id, Key key) const;
  // Visits the longest runs of one mode that tile `range`, ascending.
  void visit_leases(SessionId session_id, const KeyRange& range, ModeVisitor visitor) const;
  // Whether another session's lease prevents `session_id` from holding `range` in `mode`.
  [[nodiscard]] bool has_conflict(SessionId session_id, const KeyRange& range,
                                  LeaseMode mode) const;
  // Visits those leases, clipped to `range` and ascending by key.
  void visit_conflicts(SessionId session_id, const KeyRange& range, LeaseMode mode,
                       HolderVisitor visitor) const;
  // Whether a session other than `session_id` holds `key` in any mode.
  [[nodiscard]] bool has_other_holder(SessionId session_id, Key key) const;
  // Visits the sessions that hold `key` in any mode.
  void visit_holders(Key key, absl::FunctionRef<void(SessionId)> visitor) const;

  // Clamps the session's mode on each key of `range` to [minimum, maximum], and returns whether any
  // changed. No other session may hold a lease that conflicts with `minimum`.
  bool clamp_modes(SessionId session_id, const KeyRange& range, LeaseMode minimum,
                   LeaseMode maximum);
  // Frees the slots of the sessions that no longer hold a key.
  void free_unused_slots();

  // Returns the end of the `run_count` runs from `begin_key` on, or of the segment.
  [[nodiscard]] Key find_end_of_runs(Key begin_key, size_t run_count) const;
  [[nodiscard]] LeaseSegment copy_range(const KeyRange& range) const;
  // Extends the range by that of `next`, which must begin where this one ends.
  void append_segment(const LeaseSegment& next);

 private:
  static constexpr size_t kNoSlot = SIZE_MAX;

  // A session has at most one mode.
  struct Holders {
    [[nodiscard]] LeaseMode get_mode(size_t slot) const;
    void set_mode(size_t slot, LeaseMode mode);
    // Calls `predicate(slot)` for the holders of at least `minimum`, until it returns true.
    bool find_holder(LeaseMode minimum, absl::FunctionRef<bool(size_t)> predicate) const;

    LeaseMode writer_mode = proto::LEASE_MODE_NONE;
    uint32_t writer_slot = 0;              // 0 without a writer.
    std::array<SlotSet, 3> slots_by_mode;  // From REFERENCED to PINNED.

    friend bool operator==(const Holders&, const Holders&) = default;
  };

  [[nodiscard]] size_t find_slot(SessionId session_id) const;
  size_t get_or_add_slot(SessionId session_id);

  KeyRange range_;
  std::vector<SessionId> session_ids_;  // By slot.
  mutable size_t last_found_slot_ = 0;
  RangeMap<Holders> holders_;  // Empty outside `range_`.
};

}  // namespace epochfs::lease
