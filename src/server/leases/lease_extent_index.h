#pragma once

#include <optional>

#include "model/identifiers.h"
#include "model/key.h"
#include "storage/record_store.h"

namespace epochfs::server {

// For each session, the extents: disjoint key ranges outside of which it has no lease in a segment.
// A long release and the end of a session use them to skip the segments of other sessions. They are
// coarse and only grow while the session lives, so that few grants have to write one.
class LeaseExtentIndex {
 public:
  explicit LeaseExtentIndex(storage::RecordStore& records) : records_(records) {}

  // Extends the session's extents to cover `range`.
  void add_range(SessionId session_id, const KeyRange& range);
  // Returns the part from `key` on of the session's first extent that ends after `key`.
  [[nodiscard]] std::optional<KeyRange> find_extent(SessionId session_id, Key key) const;
  // Stores `remainder` in place of the extent with the same end, or erases that if it is empty.
  void shrink_extent(SessionId session_id, const KeyRange& remainder);

 private:
  [[nodiscard]] std::optional<KeyRange> read_extent(SessionId session_id, Key min_end_key) const;

  storage::RecordStore& records_;
  // The result of the latest add_range. Consecutive calls mostly fall into one extent.
  SessionId last_session_id_ = 0;
  KeyRange last_extent_;
};

}  // namespace epochfs::server
