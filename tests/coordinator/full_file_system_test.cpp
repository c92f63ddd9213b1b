#include <fmt/format.h>
#include <gmock/gmock.h>

#include "coordinator/cluster_helpers.h"

namespace epochfs::server {
namespace {

constexpr uint64_t kCapacityBytes = 256 * kMiB;
constexpr uint64_t kWriteBytes = 128 * kKiB;

// The parameter is the number of production clients that write in turn.
class FullFileSystem : public testing::TestWithParam<int> {
 protected:
  FullFileSystem() {
    for (int index = 0; index < GetParam(); ++index) {
      writers_.push_back(&cluster_.add_client());
      EXPECT_TRUE(writers_.back()->create_file(get_path(index)));
    }
  }

  static std::string get_path(int writer_index) { return fmt::format("/{}", writer_index); }

  // Returns the bytes that all writers had written at the first failure.
  uint64_t write_until_full() {
    const std::string data(kWriteBytes, 'x');
    for (uint64_t write_count = 0; write_count < kCapacityBytes / kWriteBytes; ++write_count) {
      const int index = static_cast<int>(write_count % writers_.size());
      const uint64_t offset = write_count / writers_.size() * kWriteBytes;
      if (const auto result = writers_[index]->write_file(get_path(index), offset, data); !result) {
        EXPECT_EQ(result.error().code, std::errc::no_space_on_device) << result.error().message;
        return write_count * kWriteBytes;
      }
    }
    return kCapacityBytes;
  }

  SimulatedCluster cluster_{
      {.server_count = 1, .shard_count = 4, .edge_count = 0, .capacity_bytes = kCapacityBytes}};
  std::vector<TestClient*> writers_;
};

INSTANTIATE_TEST_SUITE_P(WriterCount, FullFileSystem, testing::Values(1, 6));

TEST_P(FullFileSystem, HoldsNearlyItsCapacityAndReusesDeletedSpace) {
  const uint64_t written_bytes = write_until_full();
  RecordProperty("written_bytes", std::to_string(written_bytes));
  EXPECT_GT(written_bytes, kCapacityBytes * 95 / 100);
  EXPECT_LT(written_bytes, kCapacityBytes);
  for (TestClient* writer : writers_) {
    EXPECT_TRUE(writer->flush_mutations());
  }

  ASSERT_TRUE(writers_[0]->unlink_file(get_path(0)));
  ASSERT_TRUE(writers_[0]->flush_mutations());
  TestClient& successor = cluster_.add_client();
  ASSERT_TRUE(successor.create_file("/new"));
  for (uint64_t offset = 0; offset < 32 * kMiB; offset += kWriteBytes) {
    ASSERT_TRUE(successor.write_file("/new", offset, std::string(kWriteBytes, 'y'))) << offset;
  }
  EXPECT_TRUE(successor.flush_mutations());
}

}  // namespace
}  // namespace epochfs::server
