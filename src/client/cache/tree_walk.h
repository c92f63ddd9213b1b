#pragma once

#include <cstdint>
#include <functional>

#include "client/cache/object_cache.h"

namespace epochfs {

enum class WalkAction : uint8_t { kDescend, kSkip, kStop };

// Visits the targets of cached entries, nearest first: those beneath `directory_id`, then those
// beneath its parent, and so on up to `scope_id`. A directory's entries precede their descendants.
// In each ancestor the walk starts after the child that it came from, and wraps around, because a
// traversal has passed the earlier ones and may have evicted them.
void walk_outward(const ObjectCache& cache, InodeId directory_id, InodeId scope_id,
                  const std::function<WalkAction(const EntryTarget&)>& visitor);

}  // namespace epochfs
