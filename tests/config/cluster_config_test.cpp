#include "config/cluster_config.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <string>
#include <vector>

#include "support/temporary_directory.h"

namespace epochfs::config {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

Result<ClusterConfig> load_text(const std::string& text) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "cluster.toml";
  std::ofstream(path) << text;
  return load_cluster_config(path);
}

std::string make_config_text(int server_count) {
  std::string text = "name = 'test'\nservers = [";
  for (int index = 0; index < server_count; ++index) {
    text += fmt::format("'host{}:1',", index);
  }
  return text + "]\n";
}

TEST(ClusterConfig, MarkOfABackupTestKeepsTheRestOfTheFile) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "test.toml";
  const std::filesystem::path link_path = directory.get_path() / "link.toml";
  std::ofstream(path) << "\xEF\xBB\xBF# Comment\r\n"
                      << make_config_text(1) << "[[site]]\nname = 'a'";
  std::filesystem::permissions(path, std::filesystem::perms::owner_all);
  std::filesystem::create_symlink(path, link_path);
  EXPECT_FALSE(load_cluster_config(path).value().is_backup_test);

  ASSERT_TRUE(mark_backup_test(link_path));

  const ClusterConfig config = load_cluster_config(path).value();
  EXPECT_TRUE(config.is_backup_test);
  EXPECT_EQ(config.cluster_map.sites_size(), 1);
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms::owner_all);

  std::ofstream(path) << make_config_text(1) << "backup_test = false\n";
  EXPECT_FALSE(mark_backup_test(path));
  EXPECT_FALSE(load_cluster_config(path).value().is_backup_test);
  EXPECT_THAT(load_text(make_config_text(1) + "backup_test = 'yes'").error().message,
              HasSubstr("expected true or false"));
}

TEST(ClusterConfig, LoadsTheDocumentedExample) {
  const ClusterConfig config = load_cluster_config(EXAMPLE_CONFIG_PATH).value();
  const proto::ClusterMap& map = config.cluster_map;

  EXPECT_EQ(config.name, "example");
  EXPECT_EQ(map.server_addresses(4), "server4.example.com:7400");
  EXPECT_THAT(map.shards(3).server_ids(), ElementsAre(3, 4, 0, 1, 2));
  EXPECT_EQ(map.lease_duration_ms(), 20'000U);
  EXPECT_EQ(map.sites(0).edge_addresses_size(), 3);
  EXPECT_EQ(map.sites(1).name(), "remote");
}

std::string make_dotted_key(int dot_count) {
  std::string key = "a";
  for (int index = 0; index < dot_count; ++index) {
    key += ".a";
  }
  return key;
}

TEST(ClusterConfig, RefusesDeeplyNestedKeysWithAShortMessage) {
  for (const int dot_count : {10'000, 10'001, 200'000}) {
    const std::string key = make_dotted_key(dot_count);
    for (const std::string& text : {key + " = 1", "[" + key + "]", "[[" + key + "]]",
                                    "name = {" + key + " = 1}", "name = [{" + key + " = 1}]"}) {
      const std::string message = load_text(text).error().message;
      EXPECT_THAT(message, HasSubstr("cluster.toml"));
      EXPECT_EQ(message.find("nested too deeply") != std::string::npos, dot_count > 10'000)
          << message;
      EXPECT_LT(message.size(), 400U);
    }
  }
}

TEST(ClusterConfig, RefusesDeeplyNestedArrays) {
  EXPECT_THAT(load_text("name = " + std::string(200'000, '[')).error().message,
              HasSubstr("nested"));
}

TEST(ClusterConfig, ReadsOptionalKeys) {
  const proto::ClusterMap map =
      load_text(make_config_text(3) +
                "shard_count = 2\nreplica_count = 1\nlease = '1.5s'\ncapacity = '1GiB'\n"
                "root_uid = 7\nroot_gid = 8\n")
          .value()
          .cluster_map;

  ASSERT_EQ(map.shards_size(), 2);
  EXPECT_THAT(map.shards(1).server_ids(), ElementsAre(1));
  EXPECT_EQ(map.lease_duration_ms(), 1500U);
  EXPECT_EQ(map.capacity_bytes(), 1U << 30U);
  EXPECT_EQ(map.root_user_id(), 7U);
  EXPECT_EQ(map.root_group_id(), 8U);
}

TEST(ClusterConfig, DefaultPlacementSpreadsLeadersAndReplicasEvenly) {
  for (const int server_count : {1, 2, 3, 5, 7, 20}) {
    SCOPED_TRACE(server_count);
    const proto::ClusterMap map = load_text(make_config_text(server_count)).value().cluster_map;
    std::vector<int> leader_counts(server_count);
    std::vector<int> replica_counts(server_count);
    for (const proto::ShardPlacement& shard : map.shards()) {
      ++leader_counts.at(shard.server_ids(0));
      for (const uint32_t server_id : shard.server_ids()) {
        ++replica_counts.at(server_id);
      }
    }

    EXPECT_GE(map.shards_size(), 4);
    const int shards_per_server = map.shards_size() / server_count;
    EXPECT_THAT(leader_counts, Each(shards_per_server));
    EXPECT_THAT(replica_counts, Each(shards_per_server * std::min(server_count, 5)));
  }
}

TEST(ClusterConfig, AcceptsByteOrderMarkCarriageReturnsAndIpv6) {
  const Result<ClusterConfig> config =
      load_text("\xEF\xBB\xBFname = \"test\"\r\nservers = [\"[::1]:7400\"]");

  EXPECT_THAT(config.value().cluster_map.server_addresses(), ElementsAre("[::1]:7400"));
}

TEST(ClusterConfig, ErrorNamesFileLineKeyAndValue) {
  const std::string valid = make_config_text(3);
  const std::vector<std::pair<std::string, std::string>> cases = {
      {valid + "leese = '5s'", R"(cluster.toml:3: leese = "5s": unknown key)"},
      {valid + "lease = 5", "cluster.toml:3: lease = 5: expected a quoted string"},
      {valid + "lease = '5'", R"(lease = "5": "5" is not a duration)"},
      {valid + "lease = '2h'", "expected a duration from 1s to 1h"},
      {valid + "capacity = '256'", R"(capacity = "256": expected at least 1MiB)"},
      {valid + "replica_count = 4", "replica_count = 4: expected an integer from 1 to 3"},
      {valid + "shard_count = -1", "shard_count = -1: expected an integer"},
      {valid + "format_version = 2",
       "format_version = 2: this release supports only the integer 1"},
      {valid + "[site]\nname = 'a'", "expected tables that each start with [[site]]"},
      {valid + "[[site]]\nname = 'a'\nlease = '5s'", R"(:5: site[0].lease = "5s": unknown key)"},
      {valid + "[[site]]\nname = 'a'\n[[site]]\nname = 'a'", "another site has this name"},
      {valid + "[[site]]\nname = 'a'\nedges = ['host1:1']", R"("host1:1" is listed twice)"},
      {valid + "[[site]]\nname = 'a'\nedge_replica_count = 10", "site[0].edge_replica_count = 10"},
      {valid + "[[site]]\nname = 'a b'", R"(site[0].name = "a b": expected 1 to 63)"},
      {valid + "lease = 5s", "cluster.toml:3:10: not valid TOML"},
      {valid + "lease = 5s\ncapacity = 0", R"(the line is "lease = 5s")"},
      {"name = 'a'", "cluster.toml: servers is missing"},
      {"name = 'a'\nservers = 'host:1'", "expected an array of quoted strings"},
      {"name = 'a'\nservers = ['host']", R"("host" is not HOST:PORT)"},
      {"name = 'a'\nservers = ['host:65536']", R"("host:65536" is not HOST:PORT)"},
  };
  for (const auto& [text, expected_message] : cases) {
    const Result<ClusterConfig> config = load_text(text);
    ASSERT_FALSE(config) << text;
    EXPECT_THAT(config.error().message, HasSubstr(expected_message));
  }
}

}  // namespace
}  // namespace epochfs::config
