#include "fuse/transport/dispatch_delegate.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

namespace epochfs::fuse {
namespace {

TEST(DispatchDelegate, EachFunctionRunsOnceBeforeItsCallReturns) {
  constexpr uint32_t kWorkerCount = 4;
  constexpr int kCallCount = 5000;
  DispatchDelegate delegate(kWorkerCount);
  std::vector<std::jthread> workers;
  workers.reserve(kWorkerCount);
  for (uint32_t index = 0; index < kWorkerCount; ++index) {
    workers.emplace_back([&delegate, index] {
      int run_count = 0;
      for (int call_count = 1; call_count <= kCallCount; ++call_count) {
        delegate.run_function(index, [&] { ++run_count; });
        ASSERT_EQ(run_count, call_count);
        if (call_count % 100 == 0) {
          delegate.serve_while_busy();
        }
      }
    });
  }
}

}  // namespace
}  // namespace epochfs::fuse
