#pragma once

#include <map>
#include <optional>

#include "proto/shard.pb.h"
#include "server/leases/lease_table.h"
#include "server/participant/lease_limits.h"

// Computes what other sessions must give up before a session can get leases.
namespace epochfs::server {

using LimitsByHolder = std::map<SessionId, LeaseLimits>;

// Returns the keys of directory entries in `range`, which must be within one object.
[[nodiscard]] KeyRange get_entry_keys(const KeyRange& range);
// Calls `predicate` with each required lease and the prefix of its range that one task may visit,
// until it returns true. A range that exceeds its prefix is fragmented by leases on single names.
bool find_required_prefix(const LeaseTable& leases, const proto::AcquireRequest& request,
                          absl::FunctionRef<bool(const proto::Lease&, const KeyRange&)> predicate);
// Whether a lease blocks a required range. Any lease on a name blocks a fragmented range, even one
// of `session_id`, and so do the leases of ended sessions until they are erased.
[[nodiscard]] bool has_required_conflict(const LeaseTable& leases, SessionId session_id,
                                         const proto::AcquireRequest& request);
[[nodiscard]] LimitsByHolder find_required_conflicts(const LeaseTable& leases, SessionId session_id,
                                                     const proto::AcquireRequest& request);
// Returns nullopt if the ranges cross more segments than those of one grant may.
[[nodiscard]] std::optional<LimitsByHolder> find_conflicts(const LeaseTable& leases,
                                                           SessionId session_id,
                                                           const RangeMap<LeaseMode>& modes);

// A writer that loses an object's status cannot use its other keys either, so downgrading those
// that the reader desires costs the writer nothing and saves the reader a second recall.
void add_desired_downgrades(const proto::AcquireRequest& request, LimitsByHolder& conflicts);

}  // namespace epochfs::server
