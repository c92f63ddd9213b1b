#pragma once

#include <cstdint>

namespace epochfs::cli {

// Makes jemalloc return free pages to the system: at once under a low `memory_limit_bytes`, and
// otherwise from a thread, which does not survive a fork. By default an idle process keeps its peak
// resident size.
void start_allocator_purging(uint64_t memory_limit_bytes);

}  // namespace epochfs::cli
