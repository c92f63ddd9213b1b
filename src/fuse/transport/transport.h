#pragma once

#include <cstdint>

namespace epochfs::fuse {

// How requests reach the daemon.
enum class Transport : uint8_t {
  kAutomatic,  // kRing if it is available.
  kDevice,     // Reads and writes of /dev/fuse.
  kRing,       // See RingTransport.
};

}  // namespace epochfs::fuse
