#include "config/stored_cluster_map.h"

#include <gmock/gmock.h>
#include <xxhash.h>

#include "base/whole_file.h"
#include "support/temporary_directory.h"

namespace epochfs::config {
namespace {

TEST(StoredClusterMap, UnknownVersionIsRefused) {
  const TemporaryDirectory directory;
  const std::string body = "epochfs cluster map version 77\n";
  ASSERT_TRUE(
      replace_file(directory.get_path() / "cluster-map",
                   fmt::format("{:016x}\n{}", XXH3_64bits(body.data(), body.size()), body)));

  const auto map = load_stored_cluster_map(directory.get_path());

  ASSERT_FALSE(map);
  EXPECT_THAT(map.error().message, testing::HasSubstr("cluster map version 77"));
}

}  // namespace
}  // namespace epochfs::config
