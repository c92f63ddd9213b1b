#pragma once

#include <spdlog/spdlog.h>

#include <chrono>

#include "support/allocation_counter.h"
#include "support/simulated_world.h"

// Logs at `level` with the simulated time. The arguments are evaluated only if it is enabled.
#define TRACE_SIMULATION(level, world, ...)                                          \
  do {                                                                               \
    if (spdlog::should_log(level)) {                                                 \
      const UncountedAllocationScope uncounted;                                      \
      spdlog::log(level, "[{:.6f}] {}",                                              \
                  std::chrono::duration<double>((world).get_elapsed_time()).count(), \
                  fmt::format(__VA_ARGS__));                                         \
    }                                                                                \
  } while (false)
