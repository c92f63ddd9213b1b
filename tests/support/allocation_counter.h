#pragma once

#include <cstdint>

namespace epochfs {

// Heap allocations stand for the processing and the memory that no simulated component sees. They
// differ slightly between runs of one seed, so they may be checked but must never take time.
struct Allocations {
  uint64_t count = 0;
  uint64_t size_bytes = 0;
};

// It stays zero unless the program replaces operator new, as the simulation does.
inline thread_local Allocations thread_allocations;

// Excludes the allocations within its lifetime, for work that only the simulator does.
class UncountedAllocationScope {
 public:
  UncountedAllocationScope() = default;
  UncountedAllocationScope(const UncountedAllocationScope&) = delete;
  UncountedAllocationScope& operator=(const UncountedAllocationScope&) = delete;
  ~UncountedAllocationScope() { thread_allocations = initial_allocations_; }

 private:
  Allocations initial_allocations_ = thread_allocations;
};

}  // namespace epochfs
