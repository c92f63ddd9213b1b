#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "client/cache/object_cache.h"
#include "client/prefetch/history.h"
#include "client/prefetch/walk_cursor.h"

namespace epochfs::client {

// For each directory, the latest subdirectory beneath which there was a miss.
using AncestorCursors = HistoryMap<InodeId, WalkCursor>;

enum class WalkAction : uint8_t { kDescend, kSkip, kStop };

struct WalkOptions {
  InodeId directory_id = 0;
  InodeId scope_id = 0;  // `directory_id` or an ancestor.
  // If it is set, the entries of `directory_id` are visited from here on, in the cursor's order.
  const WalkCursor* cursor = nullptr;
  // The subtrees of an ancestor with a cursor here are visited one at a time, in its order.
  const AncestorCursors* ancestor_cursors = nullptr;
  // Bounds the time for which the walk holds the client.
  uint64_t max_visit_count = 200'000;
};

// Calls `visitor` for the cached directory and its cached ancestors, until it returns false.
void visit_ancestors(const ObjectCache& cache, InodeId directory_id,
                     absl::FunctionRef<bool(const Inode&)> visitor);

// Visits cached entries, nearest first: those beneath `directory_id`, then those beneath its
// parent, and so on up to `scope_id`. A directory's entries precede their descendants. In each
// ancestor the walk starts after the child that it came from, and wraps around, because a traversal
// has passed the earlier ones and may have evicted them.
void walk_outward(const ObjectCache& cache, const WalkOptions& options,
                  absl::FunctionRef<WalkAction(const EntryTable::Entry&)> visitor);

}  // namespace epochfs::client
