// Prefetches yield to the sessions that use a tree.
#include <fmt/format.h>

#include <string>
#include <vector>

#include "client/client_fixture.h"

namespace epochfs {
namespace {

constexpr int kHeaderCount = 20;

// Two readers use three top-level directories.
class PrefetchContention : public testing::Test {
 protected:
  PrefetchContention() {
    create_files("/include", kHeaderCount);
    create_files("/releases", 1);
    create_files("/logs", 1);
    EXPECT_THAT(writer_.flush_mutations(), Succeeds());
    cluster_.run_for(40s);
    read_files();
  }

  void create_files(const std::string& directory, int file_count) {
    ASSERT_OK(writer_.create_directory(directory));
    for (int index = 0; index < file_count; ++index) {
      ASSERT_OK(writer_.create_file(fmt::format("{}/{}", directory, index)));
    }
  }

  void read_files() {
    for (TestClient* reader : readers_) {
      for (int index = 0; index < kHeaderCount; ++index) {
        ASSERT_OK(reader->read_file(fmt::format("/include/{}", index)));
      }
      ASSERT_OK(reader->read_file("/releases/0"));
      ASSERT_OK(reader->read_file("/logs/0"));
    }
    cluster_.run_for(3s);
  }

  void replace_header() {
    ASSERT_OK(writer_.create_file("/include/temporary"));
    ASSERT_OK(writer_.rename_path("/include/temporary", "/include/0"));
    cluster_.run_for(1s);
  }

  SimulatedCluster cluster_;
  TestClient& writer_ = add_writer(cluster_, "/unused", {.client = {.home_shard_id = 1}});
  std::vector<TestClient*> readers_{&cluster_.add_client(), &cluster_.add_client()};
};

TEST_F(PrefetchContention, AReplacedHeaderGrowsNoPrefetchOfItsReaders) {
  for (int index = 0; index < 30; ++index) {
    create_files(fmt::format("/unused/{}", index), 100);
  }
  cluster_.run_for(40s);  // The writer then declines no prefetch.
  const uint64_t object_count = readers_[0]->get_status().prefetch.object_count;
  for (int round = 0; round < 4; ++round) {
    replace_header();
    read_files();
  }
  EXPECT_LT(readers_[0]->get_status().prefetch.object_count - object_count, 100);
}

TEST_F(PrefetchContention, AFewChangesTakeNoOtherHeaderFromSeveralReaders) {
  const InodeId header_id = readers_[0]->get_attributes("/include/19")->inode_id;
  cluster_.run_for(1s);
  for (int index = 0; index < 4; ++index) {
    ASSERT_OK(writer_.write_file(fmt::format("/include/{}", index), 0, "new"));
  }
  cluster_.run_for(1s);
  const uint64_t request_count = readers_[0]->get_status().lease_request_count;
  ASSERT_OK(readers_[0]->run_attempt(
      [=](client::Operation& operation) { return operation.read_data(header_id, 0, 1); }));
  EXPECT_EQ(readers_[0]->get_status().lease_request_count, request_count);
}

TEST_F(PrefetchContention, TheRemovalOfATreeWithSeveralReadersNeedsNoRequestForEachFile) {
  constexpr int kFileCount = 500;
  create_files("/old", kFileCount);
  for (TestClient* reader : readers_) {
    for (int index = 0; index < kFileCount; ++index) {
      ASSERT_OK(reader->read_file(fmt::format("/old/{}", index)));
    }
  }
  cluster_.run_for(1s);
  const uint64_t request_count = writer_.get_status().lease_request_count;
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_OK(writer_.unlink_file(fmt::format("/old/{}", index)));
  }
  EXPECT_LT(writer_.get_status().lease_request_count - request_count, kFileCount / 4);
}

}  // namespace
}  // namespace epochfs
