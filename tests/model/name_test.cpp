#include "model/name.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <string>

#include "model/key.h"

namespace epochfs {
namespace {

TEST(Name, AcceptsAnyBytesUpToTheLimit) {
  EXPECT_TRUE(validate_name("\xff\n \"...\\"));
  EXPECT_TRUE(validate_name(std::string(255, 'x')));
  EXPECT_EQ(validate_name(std::string(256, 'x')).error().code, std::errc::filename_too_long);
}

TEST(Name, RejectsPathSyntax) {
  for (const std::string& name : {std::string(), std::string("."), std::string(".."),
                                  std::string("a/b"), std::string("a\0b", 3)}) {
    EXPECT_EQ(validate_name(name).error().code, std::errc::invalid_argument);
  }
}

// The hash is part of the stored format. 0x2D06800538D394C2 is the published XXH3 of no bytes.
TEST(Name, EntryPositionIsStable) {
  EXPECT_EQ(get_entry_position(""), 16 + (0x2D06800538D394C2ULL >> 2U));
}

TEST(Name, WithTruncatedUtf8IsEscapedInAProgramThatLogs) {
  spdlog::debug("links libspdlog, which has its own copy of the escaping code");
  EXPECT_EQ(validate_name("/caf\xe9").error().message,
            R"(name="/caf\xe9" is not a valid entry name)");
}

}  // namespace
}  // namespace epochfs
