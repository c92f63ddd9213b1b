#pragma once

#include <sys/types.h>

#include <optional>

namespace epochfs::fuse {

// Returns whether the write call of the thread appends. A WRITE carries only the O_APPEND flag of
// its descriptor, `has_append_flag`, which pwritev2 can override. That flag is also the result if
// the thread cannot be inspected. Returns nothing while the thread is not asleep.
[[nodiscard]] std::optional<bool> is_appending(pid_t thread_id, bool has_append_flag);

}  // namespace epochfs::fuse
