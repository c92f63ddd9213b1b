#include "config/node_identity.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <xxhash.h>

#include <fstream>
#include <string>

#include "base/whole_file.h"
#include "support/temporary_directory.h"

namespace epochfs::config {
namespace {

using testing::HasSubstr;

class DataDirectoryClaim : public testing::Test {
 protected:
  void write_identity_file(int format_version, uint64_t checksum_error,
                           uint64_t disk_bytes = 12345) const {
    const std::string body = fmt::format(
        "format_version = {}\ncluster = 'cluster'\nnode = 'server 0'\nplacement = '5 servers'\n"
        "disk_bytes = {}\n",
        format_version, disk_bytes);
    const uint64_t checksum = XXH3_64bits(body.data(), body.size()) + checksum_error;
    std::ofstream(directory.get_path() / "identity.toml")
        << body << fmt::format("checksum = \"{:016x}\"\n", checksum);
  }

  const TemporaryDirectory directory;
  const NodeIdentity identity{"cluster", "server 0", "5 servers"};
};

TEST_F(DataDirectoryClaim, CreatesAPrivateDirectory) {
  const std::filesystem::path path = directory.get_path() / "parent" / "data";

  EXPECT_GT(claim_data_directory(path, identity).value(), 0U);

  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms::owner_all);
}

TEST_F(DataDirectoryClaim, KeepsTheRecordedDiskSpaceWhenLessIsFree) {
  const std::filesystem::space_info space = std::filesystem::space(directory.get_path());
  const uint64_t disk_bytes = space.available + ((space.capacity - space.free) / 2);
  write_identity_file(1, 0, disk_bytes);

  EXPECT_EQ(claim_data_directory(directory.get_path(), identity), disk_bytes);
}

TEST_F(DataDirectoryClaim, ReturnsAtMostTheSizeOfTheDisk) {
  write_identity_file(1, 0, uint64_t{1} << 60U);

  EXPECT_LE(claim_data_directory(directory.get_path(), identity).value(),
            std::filesystem::space(directory.get_path()).capacity);
}

TEST_F(DataDirectoryClaim, RecordsTheSpaceOfAnEnlargedDisk) {
  write_identity_file(1, 0);

  const uint64_t disk_bytes = claim_data_directory(directory.get_path(), identity).value();

  EXPECT_GT(disk_bytes, 12345U);
  EXPECT_THAT(read_whole_file(directory.get_path() / "identity.toml").value(),
              HasSubstr(fmt::format("disk_bytes = {}\n", disk_bytes)));
}

TEST_F(DataDirectoryClaim, RefusesAnotherClusterNodeOrPlacement) {
  ASSERT_TRUE(claim_data_directory(directory.get_path(), identity));
  const auto get_error = [this](const NodeIdentity& other) {
    const Result<uint64_t> result = claim_data_directory(directory.get_path(), other);
    return result ? "" : result.error().message;
  };

  EXPECT_THAT(get_error({"other", "server 0", "5 servers"}), HasSubstr("another cluster"));
  EXPECT_THAT(get_error({"cluster", "server 1", "5 servers"}), HasSubstr("another node"));
  EXPECT_THAT(get_error({"cluster", "server 0", "6 servers"}), HasSubstr("another placement"));
  EXPECT_EQ(get_error(identity), "");
}

TEST_F(DataDirectoryClaim, RefusesAnUnknownFormatVersion) {
  write_identity_file(2, 0);

  const Result<uint64_t> result = claim_data_directory(directory.get_path(), identity);

  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("format_version = 2"));
}

TEST_F(DataDirectoryClaim, ReplacesADamagedIdentityFile) {
  write_identity_file(1, 1);

  EXPECT_NE(claim_data_directory(directory.get_path(), identity).value(), 12345U);
  EXPECT_FALSE(claim_data_directory(directory.get_path(), {"other", "server 0", "5 servers"}));
}

}  // namespace
}  // namespace epochfs::config
