#pragma once

#include <cstdint>

namespace epochfs {

// The number of CPUs on which this process may run.
[[nodiscard]] uint32_t get_cpu_count();

}  // namespace epochfs
