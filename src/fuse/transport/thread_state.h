#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "fuse/coherence/kernel.h"
#include "fuse/process/thread_status.h"

namespace epochfs::fuse {

// What /proc reveals about the thread that sent a FUSE request. Each function returns nothing if
// the thread has exited, is in another PID namespace (`thread_id` is 0), or may not be inspected.

[[nodiscard]] std::optional<Duration> read_thread_cpu_time(pid_t thread_id);
// Returns the CPU on which the thread last ran. Blocks while the thread is in execve.
[[nodiscard]] std::optional<int> read_thread_cpu_index(pid_t thread_id);
// Counts the whole host. Returns 0 if /proc/loadavg is unreadable.
[[nodiscard]] int read_runnable_thread_count();

// Returns the system call in which the thread sleeps.
[[nodiscard]] SystemCall read_system_call(pid_t thread_id);
// The result is outdated while the thread has a CPU.
[[nodiscard]] std::string read_kernel_stack(pid_t thread_id);

// Blocks until each thread has been seen asleep or in user mode, so that it has applied the reply
// that woke it. A thread that gets no CPU delays the caller for as long.
void wait_for_sleep_or_return(const std::vector<pid_t>& thread_ids,
                              const std::atomic<bool>& is_cancelled);

}  // namespace epochfs::fuse
