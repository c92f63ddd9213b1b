#include "server/participant/waiter_claims.h"

namespace epochfs::server {

bool WaiterClaims::find_conflict(const KeyRange& range, LeaseMode mode, Predicate predicate) const {
  return (is_readable(mode) && find_claim(exclusive_claims_, range, predicate)) ||
         (is_exclusive(mode) && find_claim(shared_claims_, range, predicate));
}

bool WaiterClaims::find_claim(const Claims& claims, const KeyRange& range, Predicate predicate) {
  const auto find_from_key = [&](const absl::btree_set<ClaimKey>& keys, Key first_key) {
    for (auto claim = keys.lower_bound({first_key, {}, {}}); claim != keys.end(); ++claim) {
      const auto& [begin_key, waiter_id, end_key] = *claim;
      if (begin_key >= range.end) {
        break;
      }
      if (end_key > range.begin && predicate(waiter_id)) {
        return true;
      }
    }
    return false;
  };
  return find_from_key(claims.single_keys, range.begin) ||
         find_from_key(claims.ranges, {range.begin.inode_id, 0});
}

absl::btree_set<WaiterClaims::ClaimKey>& WaiterClaims::get_claims(const LeaseRange& claim) {
  Claims& claims = is_exclusive(claim.mode) ? exclusive_claims_ : shared_claims_;
  const Key key = claim.range.begin;
  return claim.range == make_key_range(key.inode_id, key.position) ? claims.single_keys
                                                                   : claims.ranges;
}

}  // namespace epochfs::server
