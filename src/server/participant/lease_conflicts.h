#pragma once

#include <map>
#include <optional>

#include "proto/shard.pb.h"
#include "server/leases/lease_table.h"
#include "server/participant/lease_limits.h"

// Computes what other sessions must give up before a session can get leases.
namespace epochfs::server {

using LimitsByHolder = std::map<SessionId, LeaseLimits>;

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
