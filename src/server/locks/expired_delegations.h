#pragma once

#include <map>
#include <string>

#include "model/lock_ranges.h"
#include "storage/record_store.h"

namespace epochfs::server {

// What remains of the delegations that expired sessions had on one LockTarget. A range keeps its
// mode only until another session gets a conflicting delegation, so it proves that a lock within it
// was never broken. The record stays when it is empty: it overrides the LockCreatorRecord, and
// keeps a delayed request of the session from creating a new delegation.
class ExpiredDelegations {
 public:
  ExpiredDelegations(storage::RecordStore& records, const LockTarget& target)
      : records_(records), target_(target) {}

  // Adds a delegation that the records already imply.
  void load_delegation(SessionId session_id, LockRanges delegation);
  // Adds a delegation, and replaces its record.
  void add_delegation(SessionId session_id, LockRanges delegation);
  // Must precede the reply to each grant of `granted_ranges`.
  void remove_conflicts(const LockRanges& granted_ranges);

  [[nodiscard]] bool has_session(SessionId session_id) const {
    return delegations_.contains(session_id);
  }
  [[nodiscard]] bool has_ranges() const;
  // Whether the delegation of `session_id` exists, and covers `ranges`.
  [[nodiscard]] bool covers_ranges(SessionId session_id, const LockRanges::Encoded& ranges) const;

 private:
  void persist_delegation(SessionId session_id);

  storage::RecordStore& records_;
  LockTarget target_;
  std::map<SessionId, LockRanges> delegations_;
};

[[nodiscard]] std::string encode_delegation_key(const LockTarget& target, SessionId session_id);

}  // namespace epochfs::server
