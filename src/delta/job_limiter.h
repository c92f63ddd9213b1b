#pragma once

#include <cstddef>
#include <list>
#include <utility>

#include "runtime/runtime.h"
#include "runtime/timer.h"

namespace epochfs::delta {

// Starts jobs in the order of their creation, a limited number at a time.
class JobLimiter {
 public:
  // A job counts until it is destroyed. The limiter must outlive it.
  class Job {
   public:
    // `start` runs as a later task.
    Job(JobLimiter& limiter, Task start)
        : limiter_(limiter), entry_(limiter.jobs_.insert(limiter.jobs_.end(), std::move(start))) {
      limiter_.schedule_start();
    }
    Job(const Job&) = delete;
    Job& operator=(const Job&) = delete;
    ~Job() {
      limiter_.jobs_.erase(entry_);
      limiter_.schedule_start();
    }

   private:
    JobLimiter& limiter_;
    std::list<Task>::iterator entry_;
  };

  JobLimiter(Runtime& runtime, size_t max_job_count)
      : max_job_count_(max_job_count), timer_(runtime) {}

 private:
  [[nodiscard]] Task* find_startable_job();
  void schedule_start();

  size_t max_job_count_;
  std::list<Task> jobs_;  // Null once started.
  Timer timer_;
};

}  // namespace epochfs::delta
