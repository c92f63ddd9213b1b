#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "model/identifiers.h"
#include "model/space.h"
#include "storage/record_store.h"

namespace epochfs::server {

// How far a part is applied. It is stored between slices, so that any later leader can continue.
struct PartCursor {
  Sequence last_sequence = 0;   // Identifies the part.
  InodeId inode_id = 0;         // The objects before this one are applied.
  bool has_attributes = false;  // The punches and the attributes of that object are applied.
  uint64_t item_index =
      0;                  // Its next punched run, or after the attributes its next entry or write.
  Space consumed_charge;  // Taken from the session's grant so far.
  // Freed so far. It counts as used until the last slice, because later slices may need it.
  Space freed_space;
};

[[nodiscard]] Result<PartCursor> decode_part_cursor(std::string_view value);
[[nodiscard]] std::optional<PartCursor> read_part_cursor(const storage::RecordStore& records,
                                                         SessionId session_id);
void write_part_cursor(storage::RecordStore& records, SessionId session_id,
                       const PartCursor& cursor);
void erase_part_cursor(storage::RecordStore& records, SessionId session_id);

}  // namespace epochfs::server
