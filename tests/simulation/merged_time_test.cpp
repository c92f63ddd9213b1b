#include "simulation/merged_time.h"

#include <gtest/gtest.h>

namespace epochfs {
namespace {

TEST(MergedTime, AReadMayMissOnlyUpdatesThatHadNotReturned) {
  MergedTime time(1);
  time.add_update({2, 2, /*start_index=*/10, /*return_index=*/20});
  EXPECT_TRUE(time.check_read("time_ns", 1, 15));
  EXPECT_TRUE(time.check_read("time_ns", 2, 15));
  EXPECT_FALSE(time.check_read("time_ns", 3, 15));
  EXPECT_FALSE(time.check_read("time_ns", 1, 21));
  EXPECT_FALSE(time.check_read("time_ns", 1, std::nullopt));
}

TEST(MergedTime, OnlyOverlappingUpdatesMayTakeEffectInEitherOrder) {
  MergedTime time(std::nullopt);
  time.add_update({2, 2, /*start_index=*/10, /*return_index=*/20});
  time.add_update({3, 3, /*start_index=*/15, /*return_index=*/25});
  EXPECT_TRUE(time.check_read("time_ns", 2, 30));
  EXPECT_TRUE(time.check_read("time_ns", 3, 30));
  time.add_update({4, 4, /*start_index=*/22, /*return_index=*/28});
  EXPECT_FALSE(time.check_read("time_ns", 2, 30));
  EXPECT_TRUE(time.check_read("time_ns", 3, 30));
}

}  // namespace
}  // namespace epochfs
