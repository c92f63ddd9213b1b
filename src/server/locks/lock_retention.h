#pragma once

#include <chrono>
#include <string>

#include "base/units.h"
#include "model/identifiers.h"
#include "server/record_key.h"
#include "storage/record_store.h"

// See LockRetentionRecord in proto/lock.proto.
namespace epochfs::server {

// After this long, the locks of an ended session may no longer be reclaimable.
inline constexpr Duration kLockRetentionDuration = std::chrono::days(7);

[[nodiscard]] inline std::string encode_lock_retention_key(SessionId session_id) {
  return encode_record_key(RecordPrefix::kLockRetention, {session_id});
}

// Whether the session has ended, and none of its flock and fcntl records has been collected.
[[nodiscard]] inline bool has_retained_locks(const storage::RecordStore& records,
                                             SessionId session_id) {
  return records.get_value(encode_lock_retention_key(session_id)).has_value();
}

}  // namespace epochfs::server
