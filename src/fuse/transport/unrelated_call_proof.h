#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>

namespace epochfs::fuse {

// Proofs that a thread which stays in the kernel has left the call that received a FUSE reply.

// Returns the thread's counts of finished read and write calls, or nothing if they are unreadable.
[[nodiscard]] std::string read_transfer_counts(pid_t thread_id);
// Whether `stack` is in a call that resolves no path, and outside FUSE, page caches and faults.
[[nodiscard]] bool is_unrelated_call_stack(std::string_view stack);
// Preempts the runnable thread to read its stack, which needs root. May fail and succeed later.
[[nodiscard]] bool is_in_unrelated_call(pid_t thread_id);

}  // namespace epochfs::fuse
