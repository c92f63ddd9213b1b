#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

#include "client/client_fixture.h"

namespace epochfs::client {
namespace {

// Each directory has a small `Kconfig` and several larger sources.
class DataPrefetch : public testing::Test {
 protected:
  static constexpr int kDirectoryCount = 100;
  static constexpr int kSourceCount = 8;
  static constexpr uint64_t kSourceBytes = 30 * kKiB;
  static constexpr uint64_t kTreeBytes = kSourceBytes * kSourceCount * kDirectoryCount;

  DataPrefetch() {
    for (int index = 0; index < kDirectoryCount; ++index) {
      directories.push_back(std::to_string(index));
      const std::string path = "/d/" + directories.back();
      EXPECT_THAT(writer.create_directory(path), Succeeds());
      EXPECT_THAT(writer.create_file(path + "/Kconfig", make_content(2 * kKiB)), Succeeds());
      for (int source_index = 0; source_index < kSourceCount; ++source_index) {
        EXPECT_THAT(
            writer.create_file(fmt::format("{}/{}-{}.c", path, index, source_index), source),
            Succeeds());
      }
    }
    EXPECT_THAT(writer.flush_mutations(), Succeeds());
    cluster.run_for(1min);
    std::ranges::sort(directories, {}, get_entry_position);
  }

  // Reads at half the rate of the link, and returns the time that this waited.
  Duration read_all_sources(TestClient& reader) {
    const Duration start_duration = reader.get_status().prefetch.wait_duration;
    for (const std::string& name : directories) {
      for (int index = 0; index < kSourceCount; ++index) {
        EXPECT_TRUE(reader.read_file(fmt::format("/d/{0}/{0}-{1}.c", name, index)) == source);
        cluster.run_for(500us);
      }
    }
    return reader.get_status().prefetch.wait_duration - start_duration;
  }

  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d", {.client = {.memory_limit_bytes = 64 * kMiB}});
  std::string source = make_content(kSourceBytes);
  std::vector<std::string> directories;  // In the order of readdir.
};

TEST_F(DataPrefetch, OneNameInManyDirectoriesIsFetchedWithoutTheOtherFiles) {
  TestClient& reader = cluster.add_client();
  for (const std::string& name : directories) {
    ASSERT_OK(reader.read_file(fmt::format("/d/{}/Kconfig", name)));
  }
  const PrefetchCounters counters = reader.get_status().prefetch;
  EXPECT_LT(counters.wait_duration, 20 * 40ms);
  EXPECT_LT(counters.data_bytes, kTreeBytes / 10);
  EXPECT_GT(counters.used_data_bytes, 180 * kKiB);
}

TEST_F(DataPrefetch, EachScanOfATreeThatExceedsTheCacheFetchesItAboutOnce) {
  TestClient& reader = cluster.add_client({.client = {.memory_limit_bytes = 96 * kMiB}});
  for (uint64_t scan_count = 1; scan_count <= 2; ++scan_count) {
    EXPECT_LT(read_all_sources(reader), 30 * 40ms);
    EXPECT_LT(reader.get_status().prefetch.data_bytes, scan_count * kTreeBytes * 3 / 2);
  }
}

TEST_F(DataPrefetch, AWriterReadsAheadInItsOwnFilesOnceTheyAreEvicted) {
  EXPECT_LT(read_all_sources(writer), 30 * 40ms);
}

TEST_F(DataPrefetch, AnExplicitPrefetchIgnoresDirectoriesAndRejectsOversizedRanges) {
  TestClient& reader = cluster.add_client();
  const InodeId directory_id = reader.get_attributes("/d/0").value().inode_id;
  const InodeId file_id = reader.get_attributes("/d/0/0-0.c").value().inode_id;
  const auto prefetch_ranges = [&](const std::vector<DataRange>& ranges) {
    return reader.run_attempt(
        [ranges](Operation& operation) { return operation.prefetch_data(ranges); });
  };

  EXPECT_THAT(prefetch_ranges({{file_id, 0, kGiB}}), FailsWith(std::errc::invalid_argument));
  EXPECT_THAT(prefetch_ranges({{file_id, UINT64_MAX, 2}}), FailsWith(std::errc::file_too_large));
  ASSERT_OK(prefetch_ranges({{directory_id, 0, kMiB}, {file_id, 0, kMiB}}));
  EXPECT_EQ(reader.get_status().prefetch.data_bytes, kSourceBytes);
}

}  // namespace
}  // namespace epochfs::client
