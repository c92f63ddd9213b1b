#pragma once

#include <absl/functional/function_ref.h>

#include "lease/lease_interval_table.h"
#include "storage/record_store.h"

namespace epochfs::server {

// A LeaseIntervalTable that is loaded from the records and keeps them current. It stores one record
// per key at which a session's mode changes, and an update writes only the records that differ.
//
// Ranges must not contain inode id 0.
class DurableLeaseTable {
 public:
  explicit DurableLeaseTable(storage::RecordStore& records);

  [[nodiscard]] const lease::LeaseIntervalTable& get_table() const { return table_; }

  void raise_lease(SessionId session_id, const KeyRange& range, LeaseMode mode);
  void lower_lease(SessionId session_id, const KeyRange& range, LeaseMode limit);

 private:
  void persist_update(SessionId session_id, const KeyRange& range,
                      absl::FunctionRef<void()> update);

  storage::RecordStore& records_;
  lease::LeaseIntervalTable table_;
};

}  // namespace epochfs::server
