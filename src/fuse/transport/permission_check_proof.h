#pragma once

#include <sys/types.h>

namespace epochfs::fuse {

// Returns true if /proc proves that the GETATTR for which `thread_id` waits only serves a
// permission check, as in a path walk. The kernel then uses the mode and the owner of the reply,
// and with a zero timeout shows its times and link count to nobody.
//
// The request must be unanswered. Returns false if the thread may not be inspected, is in another
// PID namespace (`thread_id` is 0), or does not fall asleep soon.
[[nodiscard]] bool is_checking_permission(pid_t thread_id);

}  // namespace epochfs::fuse
