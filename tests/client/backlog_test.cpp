#include "base/probe.h"
#include "client/client_fixture.h"

namespace epochfs::client {
namespace {

// Returns bytes that compress to about a quarter.
std::string make_compressible_content(size_t size_bytes, uint64_t seed = 1) {
  constexpr size_t kRecordBytes = 256;
  std::string content = make_content(size_bytes, seed);
  for (size_t offset = 0; offset < size_bytes; ++offset) {
    content[offset] = offset % kRecordBytes < kRecordBytes / 4 ? content[offset] : '\0';
  }
  return content;
}

class BacklogTest : public testing::Test {
 protected:
  // Writes `content` from offset 0, at about 100 MiB/s, and saves it.
  void write_content(const std::string& path, std::string_view content) {
    for (uint64_t offset = 0; offset < content.size(); offset += kMiB) {
      ASSERT_OK(writer_.write_file(path, offset, content.substr(offset, kMiB)));
      cluster_.run_for(10ms);
    }
    ASSERT_OK(writer_.save_mutations());
  }

  void create_large_file(const std::string& path, std::string_view content) {
    ASSERT_OK(writer_.create_file(path));
    write_content(path, content);
  }

  uint64_t flush_and_count_uploaded_bytes() {
    EXPECT_THAT(writer_.flush_mutations(), Succeeds());
    return writer_.get_status().wan_sent_bytes;
  }

  SimulatedCluster cluster_;
  TestClient& writer_ = add_writer(cluster_, "/d");
};

TEST_F(BacklogTest, ATemporaryFileAboveTheBatchLimitIsNotUploaded) {
  create_large_file("/d/temporary", make_content(80 * kMiB));
  ASSERT_OK(writer_.create_file("/d/output", "content"));
  ASSERT_OK(writer_.unlink_file("/d/temporary"));
  EXPECT_LT(flush_and_count_uploaded_bytes(), kMiB);
  EXPECT_EQ(cluster_.add_client().read_file("/d/output"), "content");
}

TEST(RecalledBacklog, IsCommittedInGrowingBatches) {
  constexpr int kEpochCount = 24;
  constexpr int kEpochMutationCount = 1024;
  SimulatedCluster cluster;
  TestClientOptions options;
  options.client.fold_duration = 10min;
  options.client.epoch_mutation_count = kEpochMutationCount;
  TestClient& writer = add_writer(cluster, "/d", options);
  for (int index = 0; index < kEpochCount * kEpochMutationCount; ++index) {
    ASSERT_OK(writer.create_file("/d/" + std::to_string(index)));
  }
  const uint64_t initial_count = get_probe_counter("coordinator.batch_awaits_turn");

  ASSERT_OK(cluster.add_client().get_attributes("/d/0"));

  const uint64_t batch_count = get_probe_counter("coordinator.batch_awaits_turn") - initial_count;
  EXPECT_GT(batch_count, 1);
  EXPECT_LT(batch_count, kEpochCount / 3);
}

// `ar` and `ranlib` each write a temporary file and copy it over the archive.
TEST_F(BacklogTest, AnArchiveThatIsRewrittenThroughTemporaryFilesIsUploadedOnce) {
  constexpr uint64_t kArchiveBytes = 20 * kMiB;
  ASSERT_OK(writer_.create_file("/d/archive"));
  for (const uint64_t seed : {1, 2}) {
    const std::string content = make_content(kArchiveBytes, seed);
    create_large_file("/d/temporary", content);
    ASSERT_OK(writer_.set_attributes("/d/archive", {.size_bytes = 0}));
    write_content("/d/archive", content);
    ASSERT_OK(writer_.unlink_file("/d/temporary"));
  }
  EXPECT_LT(flush_and_count_uploaded_bytes(), kArchiveBytes + kMiB);
  EXPECT_TRUE(cluster_.add_client().read_file("/d/archive") == make_content(kArchiveBytes, 2));
}

TEST(SlowEdges, ALongSaveDoesNotUploadATemporaryFile) {
  SimulatedCluster cluster({.lan_link = {.bytes_per_second = 50'000'000}});
  TestClient& writer = add_writer(cluster, "/d");
  ASSERT_OK(writer.create_file("/d/temporary"));
  for (uint64_t offset = 0; offset < 56 * kMiB; offset += kMiB) {
    ASSERT_OK(writer.write_file("/d/temporary", offset, make_content(kMiB, offset)));
  }
  ASSERT_OK(writer.save_mutations());
  ASSERT_OK(writer.unlink_file("/d/temporary"));
  ASSERT_OK(writer.flush_mutations());
  EXPECT_LT(writer.get_status().wan_sent_bytes, kMiB);
}

TEST_F(BacklogTest, OverwrittenDataIsNotUploaded) {
  constexpr uint64_t kFileBytes = 8 * kMiB;
  ASSERT_OK(writer_.create_file("/d/file"));
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    write_content("/d/file", make_compressible_content(kFileBytes, seed));
  }
  EXPECT_LT(flush_and_count_uploaded_bytes(), kFileBytes + kMiB);
  EXPECT_TRUE(cluster_.add_client().read_file("/d/file") ==
              make_compressible_content(kFileBytes, 6));
}

TEST_F(BacklogTest, EdgesStoreLargeEpochsCompressedAndRecoveryRestoresThem) {
  const std::string content = make_compressible_content((6 * kMiB) + 100);
  create_large_file("/d/file", content);
  cluster_.run_for(50ms);
  for (const uint32_t edge_index : {0U, 1U, 2U}) {
    const uint64_t size_bytes = cluster_.get_edge(0, edge_index).get_edge_node().get_stored_bytes();
    EXPECT_GT(size_bytes, content.size() / 4);
    EXPECT_LT(size_bytes, content.size() / 3);
  }
  writer_.crash_client();
  EXPECT_TRUE(cluster_.add_client().read_file("/d/file") == content);
}

TEST_F(BacklogTest, ASaveSendsItsEpochsCompressed) {
  uint64_t written_bytes = 0;
  for (const uint64_t size_bytes : {16 * kKiB, 300 * kKiB, kMiB + (200 * kKiB)}) {
    create_large_file(fmt::format("/d/{}", size_bytes), make_compressible_content(size_bytes));
    ASSERT_OK(writer_.save_mutations());
    cluster_.run_for(50ms);
    written_bytes += size_bytes;
    EXPECT_LT(cluster_.get_edge(0, 0).get_edge_node().get_stored_bytes(), written_bytes / 3);
  }
  writer_.crash_client();
  EXPECT_TRUE(cluster_.add_client().read_file("/d/16384") == make_compressible_content(16 * kKiB));
}

TEST_F(BacklogTest, StalledCompressionDelaysNeitherASaveNorTheStreamToTheEdges) {
  const std::string content = make_compressible_content(kMiB);
  writer_.get_process().stall_background_work(1h);
  ASSERT_OK(writer_.create_file("/d/saved", content));
  writer_.set_timeout(10ms);
  ASSERT_OK(writer_.save_mutations());
  writer_.set_timeout(1s);
  ASSERT_OK(writer_.create_file("/d/streamed", content));
  cluster_.run_for(100ms);
  writer_.crash_client();
  TestClient& reader = cluster_.add_client();
  EXPECT_TRUE(reader.read_file("/d/saved") == content);
  EXPECT_TRUE(reader.read_file("/d/streamed") == content);
}

TEST_F(BacklogTest, AWriterKeepsItsLimitDuringACutAndThenPausesAndContinues) {
  const std::string content = make_content(40 * kMiB);
  create_large_file("/d/before", content);
  ASSERT_OK(writer_.flush_mutations());
  ASSERT_OK(writer_.create_file("/d/during"));
  const uint64_t granted_bytes = writer_.get_status().unused_grant.bytes;
  ASSERT_GT(granted_bytes, 6 * kMiB);  // More than the limit of an unmeasured link.
  cluster_.cut_site(0);
  cluster_.run_for(10s);
  writer_.set_timeout(100ms);
  write_content("/d/during", std::string_view(content).substr(0, 6 * kMiB));

  cluster_.get_world().schedule_task(60s, [this] { cluster_.heal_all_cuts(); });
  writer_.set_timeout(120s);
  create_large_file("/d/after", content);
  TestClient& reader = cluster_.add_client();
  EXPECT_TRUE(reader.read_file("/d/during") == content.substr(0, 6 * kMiB));
  EXPECT_TRUE(reader.read_file("/d/after") == content);
}

TEST(BacklogLimit, ARecallBehindAWriterThatOutrunsTheLinkTakesTwoSeconds) {
  constexpr uint64_t kBytesPerSecond = 2'500'000;
  constexpr uint64_t kFileBytes = 64 * kMiB;
  SimulatedCluster cluster({.wan_link = {.latency = 20ms, .bytes_per_second = kBytesPerSecond}});
  TestClient& reader = add_writer(cluster, "/reader");
  TestClient& writer = add_writer(cluster, "/d");
  const TimePoint start_time = reader.get_process().get_time();
  ASSERT_OK(writer.create_file("/d/large"));
  for (uint64_t offset = 0; offset < kFileBytes; offset += kMiB) {
    ASSERT_OK(writer.write_file("/d/large", offset, make_content(kMiB, offset)));
  }
  ASSERT_OK(writer.create_file("/d/small", "x"));
  reader.set_timeout(2s);
  ASSERT_OK(reader.get_attributes("/d/small"));
  // The limit does not leave the link idle.
  EXPECT_LT(reader.get_process().get_time() - start_time, 1s * kFileBytes / kBytesPerSecond);
}

TEST(BacklogLimit, DeletedFilesDoNotDelayARecovery) {
  SimulatedCluster cluster(
      {.lease_duration = 4s, .wan_link = {.latency = 20ms, .bytes_per_second = 1'000'000}});
  TestClient& writer = add_writer(cluster, "/d");
  for (uint64_t seed = 0; seed < 80; ++seed) {
    ASSERT_OK(writer.create_file("/d/temporary", make_content(512 * kKiB, seed)));
    ASSERT_OK(writer.save_mutations());
    ASSERT_OK(writer.unlink_file("/d/temporary"));
  }
  ASSERT_OK(writer.create_file("/d/output", "saved"));
  ASSERT_OK(writer.save_mutations());
  writer.crash_client();
  TestClient& reader = cluster.add_client();
  reader.set_timeout(20s);
  EXPECT_EQ(reader.read_file("/d/output"), "saved");
}

}  // namespace
}  // namespace epochfs::client
