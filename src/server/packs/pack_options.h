#pragma once

#include <cstdint>

#include "base/units.h"

namespace epochfs::server {

struct PackOptions {
  // Whether the shard creates packs, which store a large block three times instead of five. Off
  // because only the simulator and part of the cluster tests have run with it. Turn it on once all
  // pass; see journal/packs.md.
  bool is_enabled = false;
  // Less data stays in the store, until the migrator has collected this much.
  uint64_t min_pack_bytes = 256 * kKiB;
  size_t max_slot_count = 64;
  // Between the migrator's passes, so that it seldom moves a block that is still being written.
  Duration migration_interval = std::chrono::seconds(30);
};

}  // namespace epochfs::server
