#pragma once

// A path that drops full-sized packets without an ICMP error passes handshakes and keepalives, so
// its peers seem healthy while no large message arrives. Linux detects that only with a global
// setting. So once a connection has shown it, this process negotiates small TCP segments for some
// minutes, which limits both directions. Thread-safe.

#include <cstdint>

namespace epochfs::net {

// For a connected TCP socket that is about to be closed, and has accepted `written_bytes`.
void detect_mtu_black_hole(int descriptor, uint64_t written_bytes);

// For a TCP socket that is about to connect, or that listens.
void apply_segment_limit(int descriptor);

}  // namespace epochfs::net
