#include "base/cpu_count.h"

#include <sched.h>

#include <thread>

namespace epochfs {

uint32_t get_cpu_count() {
  cpu_set_t cpus;
  return sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus)
                                                        : std::thread::hardware_concurrency();
}

}  // namespace epochfs
