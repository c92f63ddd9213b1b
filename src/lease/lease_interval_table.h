#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <vector>

#include "lease/slot_set.h"
#include "model/identifiers.h"
#include "model/key.h"
#include "model/lease_mode.h"
#include "model/range_map.h"

namespace epochfs::lease {

// No session has this id, so the lease of every session can conflict with it.
inline constexpr SessionId kNoSessionId = 0;

// The leases of all sessions on one shard, indexed by session and by key. The cost of an operation
// is proportional to the number of runs in its range. Performs no I/O.
class LeaseIntervalTable {
 public:
  using ConflictVisitor = absl::FunctionRef<void(SessionId holder_id, const KeyRange& range)>;

  // Raises the keys of `range` to at least `mode`. Another session must not hold a conflicting
  // lease.
  void raise_lease(SessionId session_id, const KeyRange& range, LeaseMode mode);
  // Lowers the keys of `range` to at most `limit`.
  void lower_lease(SessionId session_id, const KeyRange& range, LeaseMode limit);

  // The reference is valid until the next update.
  [[nodiscard]] const RangeMap<LeaseMode>& get_leases(SessionId session_id) const;

  // Whether another session's lease prevents `session_id` from holding `range` in `mode`.
  [[nodiscard]] bool has_conflict(SessionId session_id, const KeyRange& range,
                                  LeaseMode mode) const;
  // Visits those leases, clipped to `range` and ascending by key.
  void visit_conflicts(SessionId session_id, const KeyRange& range, LeaseMode mode,
                       ConflictVisitor visitor) const;
  // Whether a session other than `session_id` holds `key` in any mode.
  [[nodiscard]] bool has_other_holder(SessionId session_id, Key key) const;

 private:
  struct Session {
    size_t slot = 0;
    RangeMap<LeaseMode> leases;
  };
  // A session is in at most one of the fields.
  struct Holders {
    SessionId writer_id = 0;
    SlotSet readers;
    SlotSet referrers;

    friend bool operator==(const Holders&, const Holders&) = default;
  };

  Session& get_or_add_session(SessionId session_id);
  void clamp_modes(SessionId session_id, const KeyRange& range, LeaseMode minimum,
                   LeaseMode maximum);
  [[nodiscard]] bool has_other_member(const SlotSet& slots, SessionId session_id) const;

  absl::node_hash_map<SessionId, Session> sessions_;  // Only sessions that hold a lease.
  std::vector<SessionId> slot_owners_;
  absl::btree_set<size_t> free_slots_;
  RangeMap<Holders> holders_;
  RangeMap<LeaseMode> no_leases_;
};

}  // namespace epochfs::lease
