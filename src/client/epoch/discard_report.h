#pragma once

#include "client/cache/object_cache.h"
#include "client/client_status.h"
#include "client/epoch/backlog.h"

namespace epochfs {

// Describes the epochs of `backlog` after `committed_sequence`, of which there must be one. It
// leaves the session id and the reason to the caller.
[[nodiscard]] DiscardedEpochs describe_discarded_epochs(const Backlog& backlog,
                                                        Sequence committed_sequence,
                                                        const ObjectCache& cache);

}  // namespace epochfs
