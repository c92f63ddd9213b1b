#include "server/leases/lease_extent_index.h"

#include <algorithm>
#include <string>

#include "model/range_map.h"
#include "server/leases/lease_key.h"

namespace epochfs::server {
namespace {

// An added range is rounded outwards to multiples of 4,096 inode ids.
constexpr InodeId kAlignmentMask = 4095;

std::string encode_extent_key(SessionId session_id, Key end_key) {
  return encode_record_key(RecordPrefix::kLeaseExtent,
                           {session_id, end_key.inode_id, end_key.position});
}

}  // namespace

void LeaseExtentIndex::add_range(SessionId session_id, const KeyRange& range) {
  if (session_id == last_session_id_ && last_extent_.contains(range)) {
    return;
  }
  const InodeId last_id = get_previous_key(range.end).inode_id | kAlignmentMask;
  KeyRange extent{{range.begin.inode_id & ~kAlignmentMask, 0},
                  last_id == UINT64_MAX ? kAllKeys.end : Key{last_id + 1, 0}};
  last_session_id_ = session_id;
  for (auto stored = read_extent(session_id, extent.begin); stored && stored->begin <= extent.end;
       stored = read_extent(session_id, extent.begin)) {
    if (stored->contains(extent)) {
      last_extent_ = *stored;
      return;
    }
    records_.erase_record(encode_extent_key(session_id, stored->end));
    extent = {std::min(extent.begin, stored->begin), std::max(extent.end, stored->end)};
  }
  records_.put_record(encode_extent_key(session_id, extent.end),
                      encode_record_fields({extent.begin.inode_id, extent.begin.position}));
  last_extent_ = extent;
}

std::optional<KeyRange> LeaseExtentIndex::find_extent(SessionId session_id, Key key) const {
  std::optional<KeyRange> extent = read_extent(session_id, get_next_key(key));
  if (extent) {
    extent->begin = std::max(extent->begin, key);
  }
  return extent;
}

void LeaseExtentIndex::shrink_extent(SessionId session_id, const KeyRange& remainder) {
  last_extent_ = {};
  const std::string key = encode_extent_key(session_id, remainder.end);
  if (remainder.is_empty()) {
    records_.erase_record(key);
  } else {
    records_.put_record(key,
                        encode_record_fields({remainder.begin.inode_id, remainder.begin.position}));
  }
}

std::optional<KeyRange> LeaseExtentIndex::read_extent(SessionId session_id, Key min_end_key) const {
  std::optional<KeyRange> extent;
  records_.scan_range(encode_extent_key(session_id, min_end_key),
                      encode_extent_key(session_id, get_next_key(kAllKeys.end)),
                      [&](std::string_view key, std::string_view value) {
                        extent = {decode_lease_key(value),
                                  decode_lease_key(key.substr(1 + kRecordFieldBytes))};
                        return false;
                      });
  return extent;
}

}  // namespace epochfs::server
