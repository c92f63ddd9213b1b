#pragma once

#include <algorithm>
#include <chrono>

#include "base/units.h"

namespace epochfs {

constexpr Duration get_renewal_interval(Duration lease_duration) { return lease_duration / 8; }

// An idle client's shared leases are revoked only after this long without a renewal.
constexpr Duration get_idle_renewal_timeout(Duration lease_duration) {
  return get_renewal_interval(lease_duration) * 3 / 2;
}

// While a client's lease is running out, it sends a renewal over a new connection this often.
constexpr Duration get_renewal_probe_interval(Duration lease_duration) {
  return lease_duration / 32;
}

// Returns how long a coordinator keeps a session after its latest renewal. An isolation that is
// shorter than `lease_duration` must not end the session, although it can begin a renewal interval
// after that renewal, and although the next probe must then connect. `round_trip` is the client's.
constexpr Duration get_session_timeout(Duration lease_duration, Duration round_trip = {}) {
  constexpr int kHandshakeRoundTripCount = 4;
  const Duration probe_duration =
      std::min(lease_duration, get_renewal_probe_interval(lease_duration) +
                                   (kHandshakeRoundTripCount * round_trip));
  // An eighth of a short lease would not cover the round trips of a handshake.
  const Duration min_connect_duration =
      std::min<Duration>(lease_duration / 4, std::chrono::milliseconds(500));
  return get_renewal_interval(lease_duration) + lease_duration +
         std::max({lease_duration / 8, min_connect_duration, probe_duration});
}

}  // namespace epochfs
