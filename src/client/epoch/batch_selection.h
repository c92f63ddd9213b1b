#pragma once

#include <cstddef>
#include <cstdint>

#include "client/epoch/backlog.h"

namespace epochfs::client {

// The sizes apply after folding.
struct BatchLimits {
  uint64_t max_bytes = 0;
  uint64_t preferred_bytes = 0;
  Sequence preferred_last_sequence = 0;
  Sequence max_last_sequence = UINT64_MAX;
};

struct BatchSelection {
  size_t epoch_count = 0;
  uint64_t folded_bytes = 0;  // An upper estimate.
};

// Selects the next batch: at least the first of the held epochs, which must exist. It avoids ending
// a batch between bytes and their cancellation, and exceeds the preferred limits only for that.
[[nodiscard]] BatchSelection select_batch(const Backlog& backlog, const BatchLimits& limits);

}  // namespace epochfs::client
