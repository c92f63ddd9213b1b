#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <initializer_list>
#include <map>
#include <span>
#include <string>
#include <string_view>

namespace epochfs {

// Returns the process-wide counter named `name`. Thread-safe.
std::atomic<uint64_t>& get_probe_counter(const std::string& name);

// Returns the value of every probe that was reached at least once. Thread-safe.
std::map<std::string, uint64_t> get_probe_counts();

// Lets a simulation learn a decision of the code that it runs on the calling thread.
using EventObserver = std::function<void(std::string_view name, std::span<const uint64_t> values)>;
void set_event_observer(EventObserver observer);
void report_event(std::string_view name, std::initializer_list<uint64_t> values);

}  // namespace epochfs

// Counts the executions of a rare path, so that a fault test can prove that it reached the path.
#define PROBE(name)                                                             \
  do {                                                                          \
    static std::atomic<uint64_t>& counter = ::epochfs::get_probe_counter(name); \
    counter.fetch_add(1, std::memory_order_relaxed);                            \
  } while (false)
