#include <fmt/format.h>

#include "client/client_fixture.h"

namespace epochfs::client {
namespace {

constexpr int kJobCount = 16;

std::string get_output_path(int job_index, int file_index) {
  return fmt::format("/d/{}/source_file_{}.o", job_index, file_index);
}

// Each job has its own directory, and the jobs alternate.
void create_interleaved_outputs(TestClient& writer, int files_per_job) {
  for (int job_index = 0; job_index < kJobCount; ++job_index) {
    ASSERT_OK(writer.create_directory(fmt::format("/d/{}", job_index)));
  }
  for (int index = 0; index < kJobCount * files_per_job; ++index) {
    ASSERT_OK(writer.create_file(get_output_path(index % kJobCount, index / kJobCount)));
  }
  ASSERT_OK(writer.flush_mutations());
}

TEST(ManyFiles, StayCachedIn125BytesOfMetadataEach) {
  constexpr int kFilesPerJob = 1000;
  constexpr int kOutputCount = kJobCount * kFilesPerJob;
  SimulatedCluster cluster;
  TestClient& writer =
      add_writer(cluster, "/d", {.client = {.memory_limit_bytes = 2 * 125 * kOutputCount}});
  create_interleaved_outputs(writer, kFilesPerJob);
  const uint64_t request_count = writer.get_status().lease_request_count;

  for (int index = 0; index < kOutputCount; ++index) {
    ASSERT_OK(writer.get_attributes(get_output_path(index / kFilesPerJob, index % kFilesPerJob)));
  }

  EXPECT_EQ(writer.get_status().lease_request_count, request_count);
}

TEST(ManyFiles, OneOfSeveralInterleavedDirectoriesTakesFewLeaseRanges) {
  constexpr int kFilesPerJob = 300;
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  create_interleaved_outputs(writer, kFilesPerJob);
  ASSERT_OK(writer.shut_down());
  TestClient& reader = cluster.add_client({.client = {.prefetches_trees = false}});

  for (int file_index = 0; file_index < kFilesPerJob; ++file_index) {
    ASSERT_OK(reader.get_attributes(get_output_path(kJobCount / 2, file_index)));
  }

  EXPECT_LE(reader.get_status().shared_lease_count, 10);
}

TEST(ManyFiles, ADepthFirstCopyGetsConsecutiveIds) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  InodeId expected_id = writer.create_file("/d/first").value();
  for (int index = 0; index < 5; ++index) {
    ASSERT_EQ(writer.create_directory(fmt::format("/d/{}", index)).value(), ++expected_id);
    ASSERT_EQ(writer.create_file(get_output_path(index, 0)).value(), ++expected_id);
    ASSERT_EQ(writer.create_file(get_output_path(index, 1)).value(), ++expected_id);
    ASSERT_EQ(writer.create_file(fmt::format("/d/{}.c", index)).value(), ++expected_id);
  }
}

}  // namespace
}  // namespace epochfs::client
