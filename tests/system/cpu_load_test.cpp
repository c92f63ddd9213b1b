#include "system/cpu_load.h"

#include <gtest/gtest.h>

#include <sstream>

namespace epochfs::system {
namespace {

std::optional<Duration> parse_example(const std::vector<int>& cpu_indexes) {
  std::istringstream text(
      "cpu  2 0 9 700 70 0\ncpu0 1 0 3 100 10 0\ncpu1 1 0 3 200 20 0\ncpu2 0 0 3 400 40 0\n"
      "intr 2 1 1 1 1 1\n");
  return parse_idle_time(text, cpu_indexes);
}

TEST(CpuLoadTest, IdleTimeIncludesIoWaitsOfOnlyTheGivenCpus) {
  EXPECT_EQ(parse_example({0, 2}), std::chrono::milliseconds(5500));
}

TEST(CpuLoadTest, MissingCpuGivesNoIdleTime) { EXPECT_EQ(parse_example({2, 3}), std::nullopt); }

}  // namespace
}  // namespace epochfs::system
