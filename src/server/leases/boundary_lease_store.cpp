#include "server/leases/boundary_lease_store.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "server/leases/lease_key.h"

namespace epochfs::server {
namespace {

// The mode that holds from the key on.
using Boundary = std::pair<Key, LeaseMode>;

// Returns the boundaries that an update of `range` can change, ascending.
std::vector<Boundary> list_boundaries(const lease::LeaseSegment& leases, SessionId session_id,
                                      const KeyRange& range) {
  // No lease contains the first or the last key.
  const Key previous_key =
      range.begin == kAllKeys.begin ? range.begin : get_previous_key(range.begin);
  std::vector<Boundary> boundaries;
  leases.visit_leases(session_id, {previous_key, std::min(get_next_key(range.end), kAllKeys.end)},
                      [&](const KeyRange& run, LeaseMode mode) {
                        if (run.begin > previous_key) {
                          boundaries.emplace_back(run.begin, mode);
                        }
                      });
  return boundaries;
}

std::string encode_boundary_key(SessionId session_id, Key key) {
  return encode_record_key(RecordPrefix::kLeaseBoundary, {session_id, key.inode_id, key.position});
}

}  // namespace

BoundaryLeaseStore::BoundaryLeaseStore(storage::RecordStore& records) : records_(records) {
  // The last boundary of each session has mode NONE, so no run extends into the next session.
  Boundary previous{{}, proto::LEASE_MODE_NONE};
  records_.scan_range(
      encode_record_key(RecordPrefix::kLeaseBoundary),
      encode_record_prefix_end(RecordPrefix::kLeaseBoundary),
      [&](std::string_view record_key, std::string_view value) {
        const Key key = decode_lease_key(record_key.substr(1 + kRecordFieldBytes));
        if (previous.second != proto::LEASE_MODE_NONE) {
          leases_.clamp_modes(require_well_formed(decode_record_key_field(record_key, 0)),
                              {previous.first, key}, previous.second, previous.second);
        }
        previous = {key,
                    static_cast<LeaseMode>(require_well_formed(decode_record_field(value, 0)))};
        return true;
      });
}

void BoundaryLeaseStore::clamp_modes(SessionId session_id, const KeyRange& range, LeaseMode minimum,
                                     LeaseMode maximum) {
  const std::vector<Boundary> before = list_boundaries(leases_, session_id, range);
  if (!leases_.clamp_modes(session_id, range, minimum, maximum)) {
    return;
  }
  if (range == kAllKeys) {
    leases_.free_unused_slots();
  }
  const std::vector<Boundary> after = list_boundaries(leases_, session_id, range);
  for (const Boundary& boundary : before) {
    if (!std::ranges::binary_search(after, boundary.first, {}, &Boundary::first)) {
      records_.erase_record(encode_boundary_key(session_id, boundary.first));
    }
  }
  for (const Boundary& boundary : after) {
    if (!std::ranges::binary_search(before, boundary)) {
      records_.put_record(encode_boundary_key(session_id, boundary.first),
                          encode_record_fields({static_cast<uint64_t>(boundary.second)}));
    }
  }
}

}  // namespace epochfs::server
