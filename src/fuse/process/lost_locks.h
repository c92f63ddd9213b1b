#pragma once

#include <sys/types.h>

#include <span>

#include "base/result.h"
#include "client/client.h"
#include "fuse/process/handle_table.h"

namespace epochfs::fuse {

// Fails with EIO if one of the threads may still rely on a file lock that was lost with an earlier
// session. A lock does not say which files it protects, so such a thread may change none. That
// applies to the process that opened the locked file and to its descendants, until they have closed
// the file. It reads /proc only while a handle with a lost lock is open.
[[nodiscard]] Result<void> check_no_lost_lock(const client::Client& client,
                                              const HandleTable& handles,
                                              std::span<const pid_t> thread_ids);

}  // namespace epochfs::fuse
