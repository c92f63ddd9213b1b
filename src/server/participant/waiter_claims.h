#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <compare>
#include <cstdint>
#include <tuple>

#include "server/leases/lease_table.h"
#include "server/participant/recall_dispatcher.h"

namespace epochfs::server {

// Orders the waiters: the origin, then the client's request id, or else the number of a path check.
struct WaiterId {
  RecallOrigin origin;
  uint64_t request_id = 0;
  uint64_t path_check_number = 0;

  friend auto operator<=>(const WaiterId&, const WaiterId&) = default;
};

// The ranges that waiters require. Granting a conflicting lease on them could starve a waiter.
// Each range lies within one object, and its mode is readable.
class WaiterClaims {
 public:
  // Returns true to end the search.
  using Predicate = absl::FunctionRef<bool(const WaiterId&)>;

  void add_claim(const WaiterId& waiter_id, const LeaseRange& claim) {
    get_claims(claim).insert(make_claim_key(waiter_id, claim));
  }
  void remove_claim(const WaiterId& waiter_id, const LeaseRange& claim) {
    get_claims(claim).erase(make_claim_key(waiter_id, claim));
  }

  // Searches the claims on `range` whose mode conflicts with `mode`, of any session. Returns
  // whether `predicate` accepted one.
  bool find_conflict(const KeyRange& range, LeaseMode mode, Predicate predicate) const;
  // Whether another session claims part of `range` in a mode that conflicts with `mode`.
  [[nodiscard]] bool has_conflict(SessionId session_id, const KeyRange& range,
                                  LeaseMode mode) const {
    return find_conflict(range, mode, [&](const WaiterId& waiter_id) {
      return waiter_id.origin.waiter_session_id != session_id;
    });
  }

 private:
  using ClaimKey = std::tuple<Key, WaiterId, Key>;  // The begin key, the waiter and the end key.
  // Most claims are single keys, which a search finds without visiting the others of their object.
  struct Claims {
    absl::btree_set<ClaimKey> single_keys;
    absl::btree_set<ClaimKey> ranges;
  };

  static ClaimKey make_claim_key(const WaiterId& waiter_id, const LeaseRange& claim) {
    return {claim.range.begin, waiter_id, claim.range.end};
  }
  static bool find_claim(const Claims& claims, const KeyRange& range, Predicate predicate);
  absl::btree_set<ClaimKey>& get_claims(const LeaseRange& claim);

  Claims exclusive_claims_;
  Claims shared_claims_;
};

}  // namespace epochfs::server
