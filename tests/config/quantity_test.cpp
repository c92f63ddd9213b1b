#include "config/quantity.h"

#include <gtest/gtest.h>

namespace epochfs::config {
namespace {

using std::chrono_literals::operator""us;
using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""min;

TEST(Quantity, ParsesBinaryAndDecimalSizes) {
  EXPECT_EQ(parse_size_bytes("256MiB"), 268'435'456U);
  EXPECT_EQ(parse_size_bytes("1.5 G"), 1'610'612'736U);
  EXPECT_EQ(parse_size_bytes("2TB"), 2'000'000'000'000U);
  EXPECT_EQ(parse_size_bytes("4097"), 4097U);
}

TEST(Quantity, ParsesDurations) {
  EXPECT_EQ(parse_duration("40ms"), 40ms);
  EXPECT_EQ(parse_duration("0.3ms"), 300us);
  EXPECT_EQ(parse_duration("2h"), 120min);
  EXPECT_EQ(parse_duration("0"), 0ms);
}

TEST(Quantity, ParsesRatesInBits) {
  EXPECT_EQ(parse_bits_per_second("1Gbit"), 1'000'000'000U);
  EXPECT_EQ(parse_bits_per_second("2.5Mbit"), 2'500'000U);
}

TEST(Quantity, RejectsMalformedAndAmbiguousText) {
  for (const char* text : {"", "MiB", "-1MiB", "1,5MiB", "1.2.3MiB", "1e3", "1Mb", "1MiB ", ".",
                           "0.1B", "9999999TiB"}) {
    EXPECT_FALSE(parse_size_bytes(text)) << text;
  }
  EXPECT_FALSE(parse_bits_per_second("1GB"));
}

TEST(Quantity, ErrorListsTheUnits) {
  EXPECT_EQ(parse_duration("40").error().message,
            "\"40\" is not a duration: expected a non-negative number followed by one of ns, us, "
            "ms, s, min, h");
}

TEST(Quantity, FormatsSizesInTheLargestUnit) {
  EXPECT_EQ(format_size_bytes(1023), "1023 B");
  EXPECT_EQ(format_size_bytes(1536 * kMiB), "1.5 GiB");
}

}  // namespace
}  // namespace epochfs::config
