#pragma once

#include <cstdint>

#include "base/units.h"

namespace epochfs::client {

// What prefetching has cost and failed to hide. All values only grow.
struct PrefetchCounters {
  // The time during which at least one operation waited for a lease or for file data.
  Duration wait_duration{};
  // Objects that arrived although no operation required them, and those of them that one used.
  uint64_t object_count = 0;
  uint64_t used_object_count = 0;
  // The same for file data, without the data that is stored inline.
  uint64_t data_bytes = 0;
  uint64_t used_data_bytes = 0;
};

}  // namespace epochfs::client
