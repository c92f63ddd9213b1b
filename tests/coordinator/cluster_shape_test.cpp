#include <fmt/format.h>

#include <map>
#include <ostream>
#include <vector>

#include "client/client_fixture.h"
#include "model/space.h"

namespace epochfs::server {
namespace {

struct ClusterShape {
  std::string name;
  std::vector<uint64_t> server_capacities_mib;
  uint32_t replica_count = 3;
  uint64_t expected_capacity_mib = 0;

  friend std::ostream& operator<<(std::ostream& stream, const ClusterShape& shape) {
    return stream << shape.name;
  }
};

SimulatedClusterOptions make_options(const ClusterShape& shape) {
  const auto server_count = static_cast<uint32_t>(shape.server_capacities_mib.size());
  SimulatedClusterOptions options{.server_count = server_count,
                                  .shard_count = server_count,
                                  .replica_count = shape.replica_count,
                                  .edge_count = 0};
  for (ServerId server_id = 0; server_id < server_count; ++server_id) {
    options.server_capacity_overrides[server_id] = shape.server_capacities_mib[server_id] * kMiB;
  }
  return options;
}

// The parameters are the shape and the number of writers.
class FillCluster : public testing::TestWithParam<std::tuple<ClusterShape, int>> {
 protected:
  static constexpr uint64_t kFileBytes = 256 * kKiB;

  FillCluster() {
    cluster_.run_for(5s);
    for (int index = 0; index < std::get<int>(GetParam()); ++index) {
      writers_.push_back(&add_writer(cluster_, fmt::format("/{}", index)));
    }
  }

  // Returns the bytes that the writers had written, in turn, at the first failure.
  uint64_t create_files_until_full(uint64_t capacity_bytes) {
    const std::string content(kFileBytes, 'x');
    paths_.clear();
    while (paths_.size() * kFileBytes <= capacity_bytes) {
      const size_t index = paths_.size() % writers_.size();
      const std::string path = fmt::format("/{}/{}", index, ++file_number_);
      if (const auto result = writers_[index]->create_file(path, content); !result) {
        EXPECT_THAT(result, FailsWith(std::errc::no_space_on_device));
        break;
      }
      paths_.push_back(path);
    }
    for (TestClient* writer : writers_) {
      EXPECT_THAT(writer->flush_mutations(), Succeeds());
    }
    return paths_.size() * kFileBytes;
  }

  SimulatedCluster cluster_{make_options(std::get<ClusterShape>(GetParam()))};
  std::vector<TestClient*> writers_;
  std::vector<std::string> paths_;
  int file_number_ = 0;
};

INSTANTIATE_TEST_SUITE_P(
    Shapes, FillCluster,
    testing::Combine(
        testing::Values(ClusterShape{"Equal", {24, 24, 24, 24, 24, 24}, 3, 48},
                        ClusterShape{"SmallAndLargeHalves", {6, 6, 6, 42, 42, 42}, 3, 48},
                        ClusterShape{"Alternating", {12, 48, 12, 48, 12, 48}, 3, 24},
                        ClusterShape{"OneSmallServer", {3, 30, 30, 30, 30, 30, 30}, 3, 43},
                        ClusterShape{"Unreplicated", {2, 8, 16, 22}, 1, 48}),
        testing::Values(1, 7)),
    [](const auto& info) {
      return fmt::format("{}With{}Writers", std::get<ClusterShape>(info.param).name,
                         std::get<int>(info.param));
    });

TEST_P(FillCluster, ReachesMostOfTheReportedSizeAgainAfterDeletingEverything) {
  const uint64_t capacity_bytes = writers_[0]->get_space_usage().value().capacity.bytes;
  EXPECT_EQ(capacity_bytes / kMiB, std::get<ClusterShape>(GetParam()).expected_capacity_mib);

  const uint64_t first_bytes = create_files_until_full(capacity_bytes);
  RecordProperty("first_percent", std::to_string(first_bytes * 100 / capacity_bytes));
  EXPECT_GE(first_bytes, capacity_bytes * 80 / 100);
  EXPECT_EQ(cluster_.add_client().read_file(paths_.back()), std::string(kFileBytes, 'x'));

  for (const std::string& path : paths_) {
    ASSERT_OK(writers_[0]->unlink_file(path));
  }
  ASSERT_OK(writers_[0]->flush_mutations());
  const uint64_t second_bytes = create_files_until_full(capacity_bytes);
  RecordProperty("second_percent", std::to_string(second_bytes * 100 / capacity_bytes));
  EXPECT_GE(second_bytes, capacity_bytes * 80 / 100);
  EXPECT_THAT(writers_[0]->check_file_system().value().defects, testing::IsEmpty());
}

TEST(UnequalServers, IdleGrantsDoNotHideAShardThatHasSpace) {
  SimulatedCluster cluster(make_options({.server_capacities_mib = {24, 24}, .replica_count = 1}));
  cluster.run_for(5s);
  for (int index = 0; index < 40; ++index) {
    add_writer(cluster, fmt::format("/idle{}", index), {.client = {.home_shard_id = 1}});
  }
  TestClient& writer = add_writer(cluster, "/d", {.client = {.home_shard_id = 0}});
  const std::string content(512 * kKiB, 'x');
  for (int index = 0; index < 90; ++index) {
    ASSERT_OK(writer.create_file(fmt::format("/d/{}", index), content)) << index;
  }
}

TEST(UnequalServers, SessionsAndTheirObjectsSpreadOverAllShards) {
  SimulatedCluster cluster(
      make_options({.server_capacities_mib = {4096, 4096, 4096, 16384, 16384, 16384}}));
  cluster.run_for(5s);
  std::map<ShardId, int> session_counts;
  for (int index = 0; index < 6; ++index) {
    TestClient& writer = add_writer(cluster, fmt::format("/{}", index));
    const ShardId home_shard_id = get_shard_id(writer.get_status().session_id);
    ++session_counts[home_shard_id];
    EXPECT_EQ(get_shard_id(writer.create_file(fmt::format("/{}/file", index)).value()),
              home_shard_id);
  }
  EXPECT_EQ(session_counts.size(), 6);
}

TEST(UnequalServers, NewObjectsAvoidAShardWhoseDiskAnotherProgramHasFilled) {
  SimulatedClusterOptions options =
      make_options({.server_capacities_mib = {4096, 4096}, .replica_count = 1});
  options.disk_headroom_getters[1] = [] { return uint64_t{64} * kKiB; };
  SimulatedCluster cluster(options);
  cluster.run_for(5s);
  TestClient& writer = cluster.add_client({.client = {.home_shard_id = 1}});
  EXPECT_THAT(writer.create_file("/file", make_content(kMiB)), Succeeds());
}

}  // namespace
}  // namespace epochfs::server
