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

// The parameter is the home shard of the session that deletes.
class UncommittedDeletion : public testing::TestWithParam<ShardId> {
 protected:
  static constexpr uint64_t kSmallCapacityBytes = 8 * kMiB;

  UncommittedDeletion() {
    EXPECT_TRUE(writer_.create_file("/new"));
    EXPECT_TRUE(filler_.create_directory("/old"));
    for (int index = 0; index < kFileCount; ++index) {
      EXPECT_TRUE(filler_.create_file(fmt::format("/old/{}", index)));
    }
    const std::string path = fmt::format("/old/{}", kFileCount - 1);
    for (uint64_t offset = 0;
         offset < kSmallCapacityBytes && filler_.write_file(path, offset, data_);) {
      offset += data_.size();
    }
    EXPECT_FALSE(writer_.write_file("/new", 0, data_));
    EXPECT_EQ(filler_.get_status().unused_grant, Space{});
  }

  static void delete_files(TestClient& client) {
    for (int index = 0; index < kFileCount; ++index) {
      ASSERT_TRUE(client.unlink_file(fmt::format("/old/{}", index)));
    }
    ASSERT_GT(client.get_status().accepted_sequence, client.get_status().committed_sequence);
  }

  static constexpr int kFileCount = 10;
  const std::string data_ = std::string(kMiB, 'x');
  SimulatedCluster cluster_{
      {.server_count = 1, .shard_count = 3, .capacity_bytes = kSmallCapacityBytes}};
  TestClient& writer_ = cluster_.add_client({.client = {.home_shard_id = 0}});
  TestClient& filler_ = cluster_.add_client({.client = {.home_shard_id = 1}});
  TestClient& newcomer_ = cluster_.add_client({.client = {.home_shard_id = GetParam()}});
};

INSTANTIATE_TEST_SUITE_P(HomeShard, UncommittedDeletion, testing::Values(0, 1, 2));

TEST_P(UncommittedDeletion, OfASessionWithoutAnUnusedGrantPreventsARefusal) {
  delete_files(filler_);
  EXPECT_TRUE(writer_.write_file("/new", 0, data_));
}

TEST_P(UncommittedDeletion, OfASessionThatNeverHadAGrantPreventsARefusal) {
  delete_files(newcomer_);
  EXPECT_TRUE(writer_.write_file("/new", 0, data_));
}

TEST_P(UncommittedDeletion, OfACrashedSessionDelaysARefusalForABoundedTime) {
  delete_files(newcomer_);
  newcomer_.crash_client();
  writer_.set_timeout(std::chrono::seconds(15));
  const Result<void> result = writer_.write_file("/new", 0, data_);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, std::errc::no_space_on_device);
}

}  // namespace
}  // namespace epochfs::server
