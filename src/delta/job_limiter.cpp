#include "delta/job_limiter.h"

namespace epochfs::delta {

Task* JobLimiter::find_startable_job() {
  size_t index = 0;
  for (auto job = jobs_.begin(); job != jobs_.end() && index < max_job_count_; ++job, ++index) {
    if (*job) {
      return &*job;
    }
  }
  return nullptr;
}

void JobLimiter::schedule_start() {
  if (timer_.is_pending() || find_startable_job() == nullptr) {
    return;
  }
  timer_.start_once(Duration::zero(), [this] {
    if (Task* job = find_startable_job()) {
      const Task start = std::exchange(*job, nullptr);
      schedule_start();
      start();
    }
  });
}

}  // namespace epochfs::delta
