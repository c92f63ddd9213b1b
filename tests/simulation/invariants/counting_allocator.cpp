// Counts allocations for the bound on the cost of a task. The other forms of operator new call this
// one. A sanitizer keeps its own operators, so such a build bounds only the simulated work.
#include <cstdlib>
#include <new>

#include "support/allocation_counter.h"

#ifndef EPOCHFS_HAS_SANITIZERS

// NOLINTBEGIN(*-no-malloc, *-inconsistent-declaration-parameter-name)
void* operator new(std::size_t size_bytes) {
  ++epochfs::thread_allocations.count;
  epochfs::thread_allocations.size_bytes += size_bytes;
  void* memory = std::malloc(size_bytes == 0 ? 1 : size_bytes);
  if (memory == nullptr) {
    throw std::bad_alloc();
  }
  return memory;
}

void operator delete(void* memory) noexcept { std::free(memory); }

void operator delete(void* memory, std::size_t /*size_bytes*/) noexcept { std::free(memory); }
// NOLINTEND(*-no-malloc, *-inconsistent-declaration-parameter-name)

#endif
