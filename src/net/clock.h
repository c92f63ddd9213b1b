#pragma once

#include <ctime>

#include "base/units.h"

namespace epochfs::net {

// Returns CLOCK_BOOTTIME, which counts suspend and is the same in all processes of a machine.
inline TimePoint get_boot_time() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

}  // namespace epochfs::net
