#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"
#include "model/identifiers.h"
#include "proto/model.pb.h"

// The memory and the time that a change set needs depend on its number of records, not only on its
// size. The records are its objects, entries, writes and extended attributes, and its charges.
namespace epochfs {

struct ChangeSetSummary {
  Sequence first_sequence = 0;
  Sequence last_sequence = 0;
  uint64_t record_count = 0;
};

// Reads a serialized ChangeSet without parsing it. Fails if it is malformed, has no valid range of
// sequence numbers, or exceeds kMaxChangeSetBytes or kMaxChangeSetRecordCount.
[[nodiscard]] Result<ChangeSetSummary> summarize_change_set(std::string_view change_set);

[[nodiscard]] inline uint64_t count_records(const proto::ObjectChange& change) {
  return 1 + change.entries_size() + change.writes_size() +
         change.access().extended_attributes_size();
}

}  // namespace epochfs
