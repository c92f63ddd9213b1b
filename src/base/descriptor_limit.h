#pragma once

#include <cstdint>

namespace epochfs {

// Raises the process's soft limit on open descriptors to the hard limit, and returns it.
uint64_t raise_descriptor_limit();
// Whether `descriptor` is in the highest quarter of the limit. A new descriptor has the lowest free
// number, so that quarter stays free for files if connections do not keep it.
[[nodiscard]] bool is_reserved_descriptor(int descriptor);

}  // namespace epochfs
