#pragma once

#include "proto/model.pb.h"

namespace epochfs {

using proto::LeaseMode;

constexpr bool is_readable(LeaseMode mode) { return mode >= proto::LEASE_MODE_SHARED; }

constexpr bool is_exclusive(LeaseMode mode) { return mode >= proto::LEASE_MODE_EXCLUSIVE; }

// Whether the lease stays in force after expiry, until the session's edge logs are recovered.
constexpr bool survives_expiry(LeaseMode mode) {
  return mode == proto::LEASE_MODE_PINNED || mode == proto::LEASE_MODE_EDGE_BACKED;
}

// Whether two sessions cannot hold one key in these modes.
constexpr bool are_conflicting(LeaseMode first, LeaseMode second) {
  return (is_exclusive(first) && is_readable(second)) ||
         (is_exclusive(second) && is_readable(first));
}

}  // namespace epochfs
