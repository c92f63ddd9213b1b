#include "fuse/transport/cpu_workers.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/eventfd.h>

#include <atomic>
#include <chrono>
#include <thread>

#include "base/thread_scheduling.h"

namespace epochfs::fuse {
namespace {

// Each unit of the counter of `device` stands for a request.
class CpuWorkersTest : public testing::Test {
 protected:
  void review_until(const std::function<bool()>& condition) {
    while (!condition()) {
      workers.review_load();
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }

  CpuWorkers::Outcome serve_request(size_t worker_index) {
    EXPECT_EQ(sched_getscheduler(0), SCHED_BATCH);
    EXPECT_EQ(list_allowed_cpus(), std::vector{cpu_indexes[worker_index]});
    eventfd_t count = 0;
    if (eventfd_read(device.get(), &count) != 0) {
      return CpuWorkers::Outcome::kNoRequest;
    }
    const std::jthread child([this] {
      reset_thread_scheduling();
      EXPECT_EQ(sched_getscheduler(0), policy);
      EXPECT_EQ(list_allowed_cpus(), cpu_indexes);
      ++served_count;
    });
    return CpuWorkers::Outcome::kAwaitedRequest;
  }

  const std::vector<int> cpu_indexes = list_allowed_cpus();
  const int policy = sched_getscheduler(0);
  const FileDescriptor device{eventfd(0, EFD_NONBLOCK | EFD_SEMAPHORE)};
  std::atomic<double> load = 0;
  std::atomic<int> served_count = 0;
  std::atomic<int> deactivation_count = 0;
  CpuWorkers workers{cpu_indexes,
                     device.get(),
                     {.serve_request = [this](size_t index) { return serve_request(index); },
                      .measure_load = [this] { return load.load(); },
                      .on_deactivated = [this] { ++deactivation_count; }}};
};

TEST_F(CpuWorkersTest, ServeUnderLoadAndReportEachDeactivation) {
  for (int round_count = 1; round_count <= 3; ++round_count) {
    load = 1;
    eventfd_write(device.get(), 10);
    review_until([&] { return served_count == 10 * round_count; });
    EXPECT_EQ(deactivation_count, round_count - 1);

    load = 0.25;
    review_until([&] { return deactivation_count == round_count; });
    EXPECT_FALSE(workers.is_active());
  }
}

TEST_F(CpuWorkersTest, StopEndsTheWaitForARequestWithoutAHandover) {
  load = 1;
  review_until([&] { return workers.is_active(); });
  workers.join_threads();
  EXPECT_FALSE(workers.is_active());
  EXPECT_EQ(deactivation_count, 0);
}

}  // namespace
}  // namespace epochfs::fuse
