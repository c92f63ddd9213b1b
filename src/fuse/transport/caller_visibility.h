#pragma once

#include <optional>
#include <string>

#include "base/result.h"

// Coherence and the permission checks inspect the thread of a request through /proc. So the daemon
// must be able to trace every thread in its PID namespace, and it serves no other thread.

namespace epochfs::fuse {

// Fails with a message that names the remedy unless this process can inspect its callers.
[[nodiscard]] Result<void> check_daemon_privileges();

// Returns the complete reply that refuses `request`, if its caller is outside the PID namespace of
// the daemon. Page fills, write-backs and requests that save or release are never refused.
[[nodiscard]] std::optional<std::string> make_hidden_caller_reply(const char* request);

}  // namespace epochfs::fuse
