#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "client/cache/object_cache.h"
#include "client/prefetch/walk_cursor.h"

namespace epochfs::client {

enum class WalkAction : uint8_t { kDescend, kSkip, kStop };

struct WalkOptions {
  InodeId directory_id = 0;
  InodeId scope_id = 0;  // `directory_id` or an ancestor.
  // If it is set, the entries of `directory_id` are visited from here on, in the cursor's order.
  const WalkCursor* cursor = nullptr;
  // Bounds the time for which the walk holds the client.
  uint64_t max_visit_count = 200'000;
};

// Visits cached entries, nearest first: those beneath `directory_id`, then those beneath its
// parent, and so on up to `scope_id`. A directory's entries precede their descendants. In each
// ancestor the walk starts after the child that it came from, and wraps around, because a traversal
// has passed the earlier ones and may have evicted them.
void walk_outward(const ObjectCache& cache, const WalkOptions& options,
                  absl::FunctionRef<WalkAction(const EntryTable::Entry&)> visitor);

}  // namespace epochfs::client
