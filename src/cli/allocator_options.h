#pragma once

namespace epochfs::cli {

// Starts the thread of jemalloc that returns free pages to the system. Without it an idle process
// keeps its peak resident size. The thread does not survive a fork.
void start_allocator_purging();

}  // namespace epochfs::cli
