#pragma once

#include <sys/types.h>

#include <vector>

namespace epochfs {

// Returns the CPUs on which the calling thread may run, in ascending order. Never empty.
[[nodiscard]] std::vector<int> list_allowed_cpus();

// For both, `thread_id` is 0 for the calling thread. The kernel can refuse either change.
void pin_thread(pid_t thread_id, int cpu_index);
bool set_thread_policy(pid_t thread_id, int policy);

// Gives the calling thread the CPUs and the policy of the main thread, in place of those that it
// has inherited from the thread that started it.
void reset_thread_scheduling();

}  // namespace epochfs
