#pragma once

#include <chrono>

#include "base/units.h"

namespace epochfs {

constexpr Duration get_renewal_interval(Duration lease_duration) { return lease_duration / 8; }

// Returns how long a coordinator keeps a session after its latest renewal. An isolation that is
// shorter than `lease_duration` must not end the session, although it can begin a renewal interval
// after that renewal, and although the client must reconnect afterwards.
constexpr Duration get_session_timeout(Duration lease_duration) {
  // A connection attempt that began during the isolation times out after 3 s. The remainder covers
  // a redirection to the leader, and the round trips of both handshakes.
  constexpr Duration kMaxReconnectDuration = std::chrono::seconds(4);
  return get_renewal_interval(lease_duration) + lease_duration + kMaxReconnectDuration;
}

}  // namespace epochfs
