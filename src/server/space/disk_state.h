#pragma once

#include <compare>
#include <cstdint>

namespace epochfs::server {

// What a server reports about its disk. See ShardNodeOptions. A fuller disk compares lower.
struct DiskState {
  uint64_t headroom_bytes = UINT64_MAX;
  bool is_freeing_space = false;

  friend auto operator<=>(const DiskState&, const DiskState&) = default;
};

}  // namespace epochfs::server
