#pragma once

#include "client/cache/object_cache.h"
#include "client/client_status.h"
#include "client/epoch/backlog.h"

namespace epochfs::client {

// Returns the net effect of the epochs from `first` up to `end`, of which there is at least one.
// It omits their writes.
[[nodiscard]] proto::ChangeSet fold_epochs(const Backlog::Epochs::const_iterator& first,
                                           const Backlog::Epochs::const_iterator& end);

// Fills in the sequences and paths of `lost`, the net effect of the discarded epochs.
[[nodiscard]] DiscardedEpochs describe_discarded_epochs(const proto::ChangeSet& lost,
                                                        const ObjectCache& cache);

}  // namespace epochfs::client
