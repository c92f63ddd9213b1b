#pragma once

#include <cstdint>

namespace epochfs {

// Raises the process's soft limit on open descriptors to the hard limit, and returns it.
uint64_t raise_descriptor_limit();

}  // namespace epochfs
