#pragma once

#include <cstdint>

#include "model/identifiers.h"

namespace epochfs::server {

// A batch whose commit the leader of `term` has proposed.
struct CommittedBatch {
  uint64_t term = 0;
  SessionId session_id = 0;
  Sequence first_sequence = 0;
  Sequence last_sequence = 0;
  uint64_t snapshot_number = 0;  // See proto::ChangeSet.
};

}  // namespace epochfs::server
