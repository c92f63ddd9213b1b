#include "client/client_fixture.h"

namespace epochfs::client {
namespace {

using testing::ElementsAre;

TEST(WriteBack, LeasedMutationsAndFailedLookupsNeedNoServer) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  cluster.isolate_host(writer.get_address());
  writer.set_timeout(1ms);

  ASSERT_OK(writer.create_directory("/d/sub"));
  ASSERT_OK(writer.create_file("/d/sub/a", "content"));
  ASSERT_OK(writer.set_attributes("/d/sub/a", {.mode = 0600}));
  ASSERT_OK(writer.link_file("/d/sub/a", "/d/b"));
  ASSERT_OK(writer.rename_path("/d/b", "/d/c"));
  ASSERT_OK(writer.unlink_file("/d/sub/a"));
  ASSERT_OK(writer.remove_directory("/d/sub"));
  EXPECT_THAT(writer.get_attributes("/d/absent"), FailsWith(std::errc::no_such_file_or_directory));
  EXPECT_EQ(writer.read_file("/d/c"), "content");

  cluster.heal_all_cuts();
  TestClient& reader = cluster.add_client();
  EXPECT_THAT(reader.list_directory("/d").value(), ElementsAre("c"));
  EXPECT_EQ(reader.get_attributes("/d/c")->access.mode(), 0600);
}

TEST(WriteBack, EdgesSaveWithoutTheDatacenter) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  cluster.cut_site(0);
  ASSERT_OK(writer.create_file("/d/a", "saved"));
  ASSERT_OK(writer.save_mutations());
  const ClientStatus status = writer.get_status();
  EXPECT_EQ(status.saved_sequence, status.accepted_sequence);
  EXPECT_LT(status.committed_sequence, status.saved_sequence);
}

TEST(WriteBack, EdgesSaveWhicheverOfThemIsPaused) {
  for (const uint32_t edge_index : {0U, 1U, 2U}) {
    SimulatedCluster cluster;
    TestClient& writer = add_writer(cluster, "/d");
    cluster.cut_site(0);
    cluster.get_edge(0, edge_index).pause_host();
    writer.set_timeout(50ms);  // Less than the idle timeout that would disconnect the edge.
    for (const char* path : {"/d/a", "/d/b"}) {
      ASSERT_OK(writer.create_file(path, "saved"));
      ASSERT_OK(writer.save_mutations());
    }
  }
}

TEST(WriteBack, ASavedEpochReachesEveryEdge) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  ASSERT_OK(writer.create_file("/d/a", make_content(10 * kKiB)));
  ASSERT_OK(writer.save_mutations());
  cluster.run_for(50ms);
  for (const uint32_t edge_index : {0U, 1U, 2U}) {
    EXPECT_GT(cluster.get_edge(0, edge_index).get_edge_node().get_stored_bytes(), 10 * kKiB);
  }
}

TEST(WriteBack, AFileThatEndsInTheEpochOfItsCreationLeavesTheCacheAtOnce) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  const uint64_t initial_count = writer.get_status().cached_object_count;
  ASSERT_OK(writer.create_file("/d/temporary", "content"));
  ASSERT_OK(writer.unlink_file("/d/temporary"));
  EXPECT_EQ(writer.get_status().cached_object_count, initial_count);
  ASSERT_OK(writer.flush_mutations());
  EXPECT_THAT(cluster.add_client().list_directory("/d").value(), testing::IsEmpty());
}

TEST(WriteBack, FilesWithOverlappingShortLivesMostlyCancel) {
  constexpr int kFileCount = 2000;
  constexpr int kRetainedCount = 100;
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d", {.client = {.epoch_mutation_count = 64}});
  const uint64_t initial_bytes = writer.get_status().wan_sent_bytes;
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_OK(writer.create_file(fmt::format("/d/{}", index), make_content(kKiB, index)));
    if (index >= kRetainedCount) {
      ASSERT_OK(writer.unlink_file(fmt::format("/d/{}", index - kRetainedCount)));
    }
  }
  ASSERT_OK(writer.flush_mutations());
  EXPECT_LT(writer.get_status().wan_sent_bytes - initial_bytes, kFileCount * kKiB / 4);
  EXPECT_EQ(cluster.add_client().list_directory("/d")->size(), kRetainedCount);
}

TEST(WriteBack, TemporaryFilesAmongSavedOutputsMostlyCancel) {
  constexpr int kOutputCount = 600;
  constexpr int kLifetimeInOutputs = 50;
  constexpr uint64_t kFileBytes = 16 * kKiB;
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  const uint64_t initial_bytes = writer.get_status().wan_sent_bytes;
  for (int index = 0; index < kOutputCount; ++index) {
    ASSERT_OK(writer.create_file(fmt::format("/d/{}.o", index)));
    ASSERT_OK(writer.create_file(fmt::format("/d/{}.tmp", index), make_content(kFileBytes, index)));
    if (index >= kLifetimeInOutputs) {
      ASSERT_OK(writer.unlink_file(fmt::format("/d/{}.tmp", index - kLifetimeInOutputs)));
    }
    ASSERT_OK(writer.save_mutations());
  }
  ASSERT_OK(writer.flush_mutations());
  EXPECT_LT(writer.get_status().wan_sent_bytes - initial_bytes, kOutputCount * kFileBytes / 5);
}

TEST(WriteBack, SavesGoToTheDatacenterWhenAMajorityOfEdgesIsDown) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  cluster.get_edge(0, 0).crash_host();
  cluster.get_edge(0, 1).pause_host();
  ASSERT_OK(writer.create_file("/d/a", "saved"));
  ASSERT_OK(writer.save_mutations());
  EXPECT_EQ(writer.get_status().committed_sequence, writer.get_status().accepted_sequence);

  cluster.run_for(10s);
  EXPECT_FALSE(writer.get_status().is_attached_to_edges);
  writer.crash_client();
  EXPECT_EQ(cluster.add_client().read_file("/d/a"), "saved");
}

TEST(WriteBack, ShortLivedFilesSendNoData) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  const uint64_t initial_bytes = writer.get_status().wan_sent_bytes;
  // The lives of the files cover most of the time, over several fold periods.
  for (int index = 0; index < 20; ++index) {
    ASSERT_OK(writer.create_file("/d/temporary", make_content(kMiB)));
    ASSERT_OK(writer.save_mutations());
    cluster.run_for(900ms);
    ASSERT_OK(writer.unlink_file("/d/temporary"));
    ASSERT_OK(writer.save_mutations());
  }
  ASSERT_OK(writer.flush_mutations());
  EXPECT_LT(writer.get_status().wan_sent_bytes - initial_bytes, 64 * kKiB);
}

TEST(WriteBack, LargeSparseAndTruncatedFilesReadBack) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  std::string expected_content = make_content((3 * kMiB) + 17);
  ASSERT_OK(writer.create_file("/d/a", expected_content));
  ASSERT_OK(writer.flush_mutations());

  TestClient& editor = cluster.add_client();
  ASSERT_OK(editor.set_attributes("/d/a", {.size_bytes = kMiB + 5}));
  ASSERT_OK(editor.write_file("/d/a", 2 * kMiB, "tail"));
  ASSERT_OK(editor.write_file("/d/a", 65535, "xy"));
  expected_content.resize(kMiB + 5);
  expected_content.resize(2 * kMiB);
  expected_content.append("tail").replace(65535, 2, "xy");
  EXPECT_TRUE(editor.read_file("/d/a") == expected_content);
  EXPECT_TRUE(writer.read_file("/d/a") == expected_content);
}

TEST(WriteBack, MemoryStaysWithinTheLimitOnASlowLink) {
  SimulatedCluster cluster({.wan_link = {.latency = 20ms, .bytes_per_second = 1'000'000}});
  constexpr uint64_t kLimitBytes = 2 * kMiB;
  TestClient& writer = add_writer(cluster, "/d", {.client = {.memory_limit_bytes = kLimitBytes}});
  for (int index = 0; index < 4000; ++index) {
    const std::string directory = fmt::format("/d/{}", index / 50);
    if (index % 50 == 0) {
      ASSERT_OK(writer.create_directory(directory));
    }
    ASSERT_OK(
        writer.create_file(fmt::format("{}/{}", directory, index), make_content(2000, index)));
    ASSERT_LE(writer.get_status().memory_bytes, kLimitBytes);
  }
  for (int index = 0; index < 4000; index += 37) {
    ASSERT_TRUE(writer.read_file(fmt::format("/d/{}/{}", index / 50, index)) ==
                make_content(2000, index));
  }
}

TEST(WriteBack, NoSpaceComesFromTheWriteAndDeletionFreesIt) {
  constexpr uint64_t kCapacityBytes = 16 * kMiB;
  SimulatedCluster cluster({.capacity_bytes = kCapacityBytes});
  TestClient& writer = add_writer(cluster, "/d");
  ASSERT_OK(writer.create_file("/d/a"));
  const std::string piece = make_content(128 * kKiB);
  uint64_t size_bytes = 0;
  Result<void> result;
  while ((result = writer.write_file("/d/a", size_bytes, piece))) {
    size_bytes += piece.size();
  }
  EXPECT_THAT(result, FailsWith(std::errc::no_space_on_device));
  EXPECT_GE(size_bytes, kCapacityBytes * 8 / 10);
  EXPECT_LE(size_bytes, kCapacityBytes);
  ASSERT_OK(writer.flush_mutations());

  ASSERT_OK(writer.unlink_file("/d/a"));
  ASSERT_OK(writer.create_file("/d/b", make_content(kMiB)));
}

}  // namespace
}  // namespace epochfs::client
