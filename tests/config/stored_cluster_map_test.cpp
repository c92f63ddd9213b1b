#include "config/stored_cluster_map.h"

#include <gmock/gmock.h>
#include <xxhash.h>

#include "base/whole_file.h"
#include "config/cluster_config.h"
#include "model/cluster_map.h"
#include "model/restore_plan.h"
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

TEST(StoredClusterMap, NewerMapUnderTheLineOfAnOlderReleaseIsAcceptedAndRewritten) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "cluster-map";
  proto::ClusterMap map = load_cluster_config(EXAMPLE_CONFIG_PATH).value().cluster_map;
  map.set_format_version(2);
  map.set_announced_format_version(3);
  const std::string body = "epochfs cluster map version 1\n" + map.SerializeAsString();
  ASSERT_TRUE(
      replace_file(path, fmt::format("{:016x}\n{}", XXH3_64bits(body.data(), body.size()), body)));

  EXPECT_TRUE(load_stored_cluster_map(directory.get_path()));
  EXPECT_THAT(read_whole_file(path).value(), testing::HasSubstr("cluster map version 3\n"));
}

TEST(StoredClusterMap, RestoredMapThatAnOlderReleaseHasWrittenIsRefused) {
  const TemporaryDirectory directory;
  proto::ClusterMap map = load_cluster_config(EXAMPLE_CONFIG_PATH).value().cluster_map;
  map.mutable_restore_plan()->set_cluster_id(1);
  ASSERT_TRUE(store_cluster_map(directory.get_path(), map));
  EXPECT_TRUE(load_stored_cluster_map(directory.get_path()));

  const std::string body = "epochfs cluster map version 1\n" + map.SerializeAsString();
  ASSERT_TRUE(
      replace_file(directory.get_path() / "cluster-map",
                   fmt::format("{:016x}\n{}", XXH3_64bits(body.data(), body.size()), body)));
  EXPECT_FALSE(load_stored_cluster_map(directory.get_path()));
}

TEST(StoredClusterMap, TestCopyThatReplacesTheClusterGetsTheEdgesOfTheClusterFile) {
  const TemporaryDirectory directory;
  const proto::ClusterMap file_map = load_cluster_config(EXAMPLE_CONFIG_PATH).value().cluster_map;
  proto::RestorePlan plan;
  plan.set_cluster_id(1);
  ASSERT_TRUE(store_cluster_map(directory.get_path(), apply_restore_plan(file_map, plan)));
  plan.set_cluster_id(2);
  plan.add_replaced_cluster_ids(0);

  ASSERT_TRUE(restore_cluster_maps(directory.get_path(), file_map, plan));

  ASSERT_FALSE(list_all_edge_addresses(file_map).empty());
  EXPECT_EQ(list_all_edge_addresses(*load_stored_cluster_map(directory.get_path()).value()),
            list_all_edge_addresses(file_map));
}

TEST(StoredClusterMap, FormatLineNamesTheFormatVersionOfTheMap) {
  const TemporaryDirectory directory;
  proto::ClusterMap map = load_cluster_config(EXAMPLE_CONFIG_PATH).value().cluster_map;
  for (uint32_t format_version = 1; format_version <= kLatestFormatVersion + 1; ++format_version) {
    map.set_format_version(format_version);
    ASSERT_TRUE(store_cluster_map(directory.get_path(), map));

    EXPECT_THAT(read_whole_file(directory.get_path() / "cluster-map").value(),
                testing::HasSubstr(fmt::format("cluster map version {}\n", format_version)));
    EXPECT_EQ(load_stored_cluster_map(directory.get_path()).has_value(),
              format_version <= kLatestFormatVersion);
  }
}

}  // namespace
}  // namespace epochfs::config
