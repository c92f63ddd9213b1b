#pragma once

#include "fuse/handlers/request_runner.h"

namespace epochfs::fuse {

// Must follow the mutation of `request`. If other mounts watch its `changed_ids`, this fails with
// kPostponed, and `reply` answers the request once their kernels have the change. It is also
// postponed for a rename that moves mounts, whose `reply` can wait.
Result<void> wait_for_watchers(FuseRequest& request, const NamesByDirectory& changed_names,
                               const FuseRequest::Body& reply);

}  // namespace epochfs::fuse
