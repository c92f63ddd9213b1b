#include "client/attribute_conversion.h"

#include <gtest/gtest.h>

namespace epochfs::client {
namespace {

TEST(AttributeConversion, TimeBefore1970HasPositiveNanoseconds) {
  const timespec time = make_timespec(-1);
  EXPECT_EQ(time.tv_sec, -1);
  EXPECT_EQ(time.tv_nsec, 999'999'999);
  EXPECT_EQ(get_time_ns(time), -1);
}

TEST(AttributeConversion, ExtremeTimesSaturate) {
  EXPECT_EQ(get_time_ns({INT64_MAX, 0}), 9'223'372'035'000'000'000);
  EXPECT_EQ(get_time_ns({INT64_MIN, 0}), -9'223'372'035'000'000'000);
}

}  // namespace
}  // namespace epochfs::client
