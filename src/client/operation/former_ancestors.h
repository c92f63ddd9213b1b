#pragma once

#include "client/cache/object_cache.h"

namespace epochfs::client {

// Sets `orphan.former_ancestors` from `parent` and its ancestors, which must be pinned. If they
// exceed kMaxFormerAncestorBytes, one record replaces the highest ones. It admits the orphan's
// owner, and each user and group that all of them admit.
void record_former_ancestors(const ObjectCache& cache, const Inode& parent, proto::Access& orphan);

}  // namespace epochfs::client
