#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/units.h"
#include "client/link/shard_requester.h"
#include "model/key.h"
#include "model/lease_mode.h"

namespace epochfs::client {

struct LeaseNeed {
  KeyRange range;  // Within one object.
  LeaseMode mode = proto::LEASE_MODE_NONE;
  bool is_held = false;
  bool is_mergeable = false;    // A status, which a hot object grants in shared mode.
  bool is_status_read = false;  // A snapshot can replace the lease on the status.
};

using LeaseNeedList = absl::InlinedVector<LeaseNeed, 12>;

// Ignores which of them are held.
[[nodiscard]] inline bool are_same_needs(const LeaseNeedList& first, const LeaseNeedList& second) {
  return std::ranges::equal(first, second, [](const LeaseNeed& left, const LeaseNeed& right) {
    return left.range == right.range && left.mode == right.mode;
  });
}

// Where in the tree an attempt first lacked a lease. It guides the prefetch.
struct LeaseMiss {
  InodeId inode_id = 0;
  InodeId directory_id = 0;  // The object's directory, the object itself for an entry, or 0.
  LeaseMode mode = proto::LEASE_MODE_NONE;
  bool is_adding_entry = false;  // Such operations change no existing file.
  uint64_t position = 0;         // Of the first needed key.
};

// The leases that one attempt used or lacked.
struct LeaseNeeds {
  LeaseNeedList needs;
  LeaseMiss first_miss;  // Its inode_id is 0 if at most pins are missing.
  // A shard has denied a request of an earlier attempt. The denial may have concerned another
  // operation, an outdated need or a pin, so from now on each request names exactly `needs`.
  bool was_denied = false;
  // Since then, the requests for the leases on the paths of `needs`; see PathTable.
  int path_request_count = 0;
  SharedOutcome path_request;
  SharedOutcome reachability_request;  // See LeaseCheck::require_reachable_link.
  int listing_snapshot_count = 0;
  std::optional<TimePoint> start_time;  // Of the operation, once it has lacked a lease.
  Sequence blocking_sequence = 0;       // A pending mutation that has changed a needed key, or 0.

  [[nodiscard]] bool is_missing_on_shard(ShardId shard_id) const {
    return std::ranges::any_of(needs, [&](const LeaseNeed& need) {
      return !need.is_held && get_shard_id(need.range.begin.inode_id) == shard_id;
    });
  }
};

}  // namespace epochfs::client
