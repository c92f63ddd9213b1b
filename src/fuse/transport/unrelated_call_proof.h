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
// Whether `stack` is that of a thread which an interrupt has preempted in user mode.
[[nodiscard]] bool is_user_mode_stack(std::string_view stack);
// Preempts the runnable thread to read its stack, which needs root. Is empty after a failure.
[[nodiscard]] std::string read_preempted_stack(pid_t thread_id);

}  // namespace epochfs::fuse
