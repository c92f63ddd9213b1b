#pragma once

#include <cstdint>

#include "model/identifiers.h"
#include "model/lease_mode.h"
#include "model/range_map.h"

namespace epochfs::server {

// The ranges that waiters require. Granting a conflicting lease on them could starve a waiter.
class WaiterClaims {
 public:
  void add_claim(SessionId session_id, const KeyRange& range, LeaseMode mode) {
    if (!is_readable(mode)) {
      return;
    }
    claims_.update_runs(range, [&](const KeyRange&, Claim& claim) {
      SessionId& claimant_id = is_exclusive(mode) ? claim.writer_id : claim.reader_id;
      claimant_id = is_other_session(claimant_id, session_id) ? kSeveralSessions : session_id;
    });
  }

  // Whether another session claims part of `range` in a mode that conflicts with `mode`.
  [[nodiscard]] bool has_conflict(SessionId session_id, const KeyRange& range,
                                  LeaseMode mode) const {
    bool is_conflicting = false;
    claims_.visit_runs(range, [&](const KeyRange&, const Claim& claim) {
      is_conflicting = is_conflicting ||
                       (is_readable(mode) && is_other_session(claim.writer_id, session_id)) ||
                       (is_exclusive(mode) && is_other_session(claim.reader_id, session_id));
    });
    return is_conflicting;
  }

 private:
  static constexpr SessionId kSeveralSessions = UINT64_MAX;

  // Each field is 0, the only claimant, or kSeveralSessions.
  struct Claim {
    SessionId reader_id = 0;
    SessionId writer_id = 0;

    friend bool operator==(const Claim&, const Claim&) = default;
  };

  static bool is_other_session(SessionId claimant_id, SessionId session_id) {
    return claimant_id != 0 && claimant_id != session_id;
  }

  RangeMap<Claim> claims_;
};

}  // namespace epochfs::server
