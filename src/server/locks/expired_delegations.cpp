#include "server/locks/expired_delegations.h"

#include <algorithm>
#include <utility>

#include "base/serialization.h"
#include "server/record_key.h"

namespace epochfs::server {

std::string encode_delegation_key(const LockTarget& target, SessionId session_id) {
  return encode_record_key(RecordPrefix::kLockDelegation,
                           {target.inode_id, static_cast<uint64_t>(target.family), session_id});
}

void ExpiredDelegations::load_delegation(SessionId session_id, LockRanges delegation) {
  delegations_[session_id] = std::move(delegation);
}

void ExpiredDelegations::add_delegation(SessionId session_id, LockRanges delegation) {
  load_delegation(session_id, std::move(delegation));
  persist_delegation(session_id);
}

void ExpiredDelegations::remove_conflicts(const LockRanges& granted_ranges) {
  for (auto& [session_id, delegation] : delegations_) {
    if (!delegation.is_empty() && delegation.remove_conflicts(granted_ranges)) {
      persist_delegation(session_id);
    }
  }
}

bool ExpiredDelegations::has_ranges() const {
  return std::ranges::any_of(delegations_,
                             [](const auto& element) { return !element.second.is_empty(); });
}

bool ExpiredDelegations::covers_ranges(SessionId session_id,
                                       const LockRanges::Encoded& ranges) const {
  const auto element = delegations_.find(session_id);
  return element != delegations_.end() && element->second.covers_ranges(ranges);
}

void ExpiredDelegations::persist_delegation(SessionId session_id) {
  proto::LockDelegationRecord record;
  *record.mutable_target() = encode_lock_target(target_);
  record.set_session_id(session_id);
  record.set_is_expired(true);
  *record.mutable_reclaimable_ranges() = delegations_.at(session_id).encode_ranges();
  records_.put_record(encode_delegation_key(target_, session_id), serialize_message(record));
}

}  // namespace epochfs::server
