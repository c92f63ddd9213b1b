#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "base/units.h"
#include "runtime/runtime.h"

namespace epochfs {

struct BackoffOptions {
  Duration initial_delay{};
  Duration max_delay{};
  double growth_factor = 2;
};

// The delays between attempts to connect: exponential, with jitter. Each lies between half of its
// nominal value and that value, so nodes that fail together do not retry together.
class Backoff {
 public:
  Backoff(Runtime& runtime, const BackoffOptions& options)
      : runtime_(runtime), options_(options), nominal_delay_(options.initial_delay) {}

  // Call it once after each failure.
  [[nodiscard]] Duration take_delay() {
    const Duration min_delay = nominal_delay_ / 2;
    nominal_delay_ =
        std::min(options_.max_delay,
                 std::chrono::duration_cast<Duration>(nominal_delay_ * options_.growth_factor));
    const uint64_t jitter =
        runtime_.generate_random_number() % static_cast<uint64_t>(min_delay.count() + 1);
    return min_delay + Duration(static_cast<Duration::rep>(jitter));
  }

  void reset_delay() { nominal_delay_ = options_.initial_delay; }

 private:
  Runtime& runtime_;
  BackoffOptions options_;
  Duration nominal_delay_;
};

}  // namespace epochfs
