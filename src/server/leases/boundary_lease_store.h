#pragma once

#include "lease/lease_segment.h"
#include "storage/record_store.h"

namespace epochfs::server {

// The leases in format version 1, which has one record for each key at which a session's mode
// changes. The records are ordered by session, so all of them must be loaded into one segment. A
// shard uses this class only until it has migrated them.
class BoundaryLeaseStore {
 public:
  explicit BoundaryLeaseStore(storage::RecordStore& records);

  // Its range is kAllKeys.
  [[nodiscard]] const lease::LeaseSegment& get_leases() const { return leases_; }
  // See LeaseSegment::clamp_modes. Writes only the records that differ afterwards.
  void clamp_modes(SessionId session_id, const KeyRange& range, LeaseMode minimum,
                   LeaseMode maximum);

 private:
  storage::RecordStore& records_;
  lease::LeaseSegment leases_{kAllKeys};
};

}  // namespace epochfs::server
