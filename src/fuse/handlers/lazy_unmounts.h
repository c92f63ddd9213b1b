#pragma once

#include "fuse/handlers/fuse_adapter.h"

namespace epochfs::fuse {

// `save` serves the FLUSH of the unmount hook. Ends its wait if it delays only `umount -l`, or the
// last user of a mount that this has detached. No command could end that wait.
void watch_for_lazy_unmount(FuseAdapter& adapter, const FuseRequestPointer& save);

}  // namespace epochfs::fuse
