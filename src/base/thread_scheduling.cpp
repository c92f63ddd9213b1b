#include "base/thread_scheduling.h"

#include <sched.h>
#include <unistd.h>

namespace epochfs {

std::vector<int> list_allowed_cpus() {
  cpu_set_t cpus;
  if (sched_getaffinity(0, sizeof(cpus), &cpus) != 0) {
    return {sched_getcpu()};
  }
  std::vector<int> cpu_indexes;
  for (int index = 0; index < CPU_SETSIZE; ++index) {
    if (CPU_ISSET(index, &cpus)) {
      cpu_indexes.push_back(index);
    }
  }
  return cpu_indexes;
}

void pin_thread(pid_t thread_id, int cpu_index) {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(cpu_index, &cpus);
  sched_setaffinity(thread_id, sizeof(cpus), &cpus);
}

// The pthread function would take a lock that a preempted thread can hold.
bool set_thread_policy(pid_t thread_id, int policy) {
  const sched_param parameters{};
  return sched_setscheduler(thread_id, policy, &parameters) == 0;
}

void reset_thread_scheduling() {
  if (cpu_set_t cpus; sched_getaffinity(getpid(), sizeof(cpus), &cpus) == 0) {
    sched_setaffinity(0, sizeof(cpus), &cpus);
  }
  set_thread_policy(0, sched_getscheduler(getpid()));
}

}  // namespace epochfs
