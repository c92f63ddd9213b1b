#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <string>

namespace epochfs {

// Returns the process-wide counter named `name`. Thread-safe.
std::atomic<uint64_t>& get_probe_counter(const std::string& name);

// Returns the value of every probe that was reached at least once. Thread-safe.
std::map<std::string, uint64_t> get_probe_counts();

}  // namespace epochfs

// Counts the executions of a rare path, so that a fault test can prove that it reached the path.
#define PROBE(name)                                                             \
  do {                                                                          \
    static std::atomic<uint64_t>& counter = ::epochfs::get_probe_counter(name); \
    counter.fetch_add(1, std::memory_order_relaxed);                            \
  } while (false)
