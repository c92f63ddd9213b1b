#include "server/participant/durable_lease_table.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "server/participant/record_format.h"

namespace epochfs::server {
namespace {

// The mode that holds from the key on.
using Boundary = std::pair<Key, LeaseMode>;

Key get_previous_key(Key key) {
  return {key.position == 0 ? key.inode_id - 1 : key.inode_id, key.position - 1};
}

Key get_next_key(Key key) {
  return {key.position == UINT64_MAX ? key.inode_id + 1 : key.inode_id, key.position + 1};
}

// Returns the boundaries that an update of `range` can change, ascending.
std::vector<Boundary> list_boundaries(const RangeMap<LeaseMode>& leases, const KeyRange& range) {
  std::vector<Boundary> boundaries;
  leases.visit_runs({get_previous_key(range.begin), get_next_key(range.end)},
                    [&](const KeyRange& run, LeaseMode mode) {
                      if (run.begin >= range.begin) {
                        boundaries.emplace_back(run.begin, mode);
                      }
                    });
  return boundaries;
}

std::string encode_boundary_key(SessionId session_id, Key key) {
  return encode_record_key(RecordPrefix::kLease, {session_id, key.inode_id, key.position});
}

}  // namespace

DurableLeaseTable::DurableLeaseTable(storage::RecordStore& records) : records_(records) {
  // The last boundary of each session has mode NONE, so no run extends into the next session.
  Boundary previous{{}, proto::LEASE_MODE_NONE};
  records_.scan_range(
      encode_record_key(RecordPrefix::kLease), encode_record_prefix_end(RecordPrefix::kLease),
      [&](std::string_view record_key, std::string_view value) {
        const auto get_field = [&](size_t index) {
          return require_well_formed(decode_record_key_field(record_key, index));
        };
        const Key key{get_field(1), get_field(2)};
        if (previous.second != proto::LEASE_MODE_NONE) {
          table_.raise_lease(get_field(0), {previous.first, key}, previous.second);
        }
        previous = {key,
                    static_cast<LeaseMode>(require_well_formed(decode_record_field(value, 0)))};
        return true;
      });
}

void DurableLeaseTable::raise_lease(SessionId session_id, const KeyRange& range, LeaseMode mode) {
  persist_update(session_id, range, [&] { table_.raise_lease(session_id, range, mode); });
}

void DurableLeaseTable::lower_lease(SessionId session_id, const KeyRange& range, LeaseMode limit) {
  persist_update(session_id, range, [&] { table_.lower_lease(session_id, range, limit); });
}

void DurableLeaseTable::persist_update(SessionId session_id, const KeyRange& range,
                                       absl::FunctionRef<void()> update) {
  const std::vector<Boundary> before = list_boundaries(table_.get_leases(session_id), range);
  update();
  const std::vector<Boundary> after = list_boundaries(table_.get_leases(session_id), range);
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
