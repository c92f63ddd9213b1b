#pragma once

#include "model/identifiers.h"
#include "storage/record_store.h"

namespace epochfs::server {

// What a shard stores about a session besides its leases. The record outlives the session, because
// a duplicate of any request may arrive soon after the end.
struct SessionProgress {
  Sequence applied_sequence = 0;
  bool is_recovering = false;  // A recovery has validated a part; see ValidateRequest.
  bool is_ended = false;
};

[[nodiscard]] SessionProgress read_session_progress(const storage::RecordStore& records,
                                                    SessionId session_id);
void write_session_progress(storage::RecordStore& records, SessionId session_id,
                            const SessionProgress& progress);
// Erases the records of ended sessions that their home shard opened long before `session_id`.
void erase_old_session_progress(storage::RecordStore& records, SessionId session_id);

}  // namespace epochfs::server
