#include "client/client_fixture.h"
#include "runtime/timer.h"

namespace epochfs::client {
namespace {

struct ObservedStatus {
  uint64_t size_bytes = 0;
  uint64_t entry_count = 0;
  bool is_leased = false;

  friend bool operator==(const ObservedStatus&, const ObservedStatus&) = default;
};

auto make_status_read(InodeId inode_id) {
  return [inode_id](Operation& operation) {
    operation.set_status_lease_optional(true);
    return operation.get_attributes(inode_id).map([](const InodeView& view) {
      return ObservedStatus{view.status->size_bytes(), view.status->entry_count(),
                            view.is_status_leased};
    });
  };
}

// The reader has seen /d/log, and the writer holds its status and that of /d again.
class StatusRead : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(reader.get_attributes("/d/log"));
    ASSERT_OK(writer.write_file("/d/log", 0, "x"));
    ASSERT_OK(writer.create_file("/d/first"));
  }

  Result<ObservedStatus> read_status(InodeId inode_id) {
    return reader.run_attempt(make_status_read(inode_id));
  }

  void wait_for_next_recall() {
    const uint64_t recall_count = writer.get_status().recall_count;
    ASSERT_TRUE(cluster.get_world().run_until(
        [&] { return writer.get_status().recall_count > recall_count; }, 1s));
  }

  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  TestClient& reader = cluster.add_client();
  InodeId directory_id = writer.get_attributes("/d")->inode_id;
  InodeId log_id = writer.create_file("/d/log").value();
};

TEST_F(StatusRead, SeesEachChangeWhileTheWriterKeepsItsLeases) {
  const uint64_t request_count = writer.get_status().lease_request_count;
  for (uint64_t round = 1; round <= 10; ++round) {
    ASSERT_OK(writer.write_file("/d/log", round, "x"));
    EXPECT_EQ(read_status(log_id), ObservedStatus{.size_bytes = round + 1});
    ASSERT_OK(writer.create_file(fmt::format("/d/{}", round)));
    EXPECT_EQ(read_status(directory_id), ObservedStatus{.entry_count = round + 2});
  }
  EXPECT_EQ(writer.get_status().lease_request_count, request_count);
}

TEST_F(StatusRead, AcquiresTheLeaseOnceTheObjectIsUnchanged) {
  EXPECT_EQ(read_status(log_id), ObservedStatus{.size_bytes = 1});
  EXPECT_EQ(read_status(log_id), (ObservedStatus{.size_bytes = 1, .is_leased = true}));
}

TEST_F(StatusRead, DoesNotShareABarrierThatStartedEarlier) {
  TestClient& late_reader = cluster.add_client();
  ASSERT_OK(late_reader.get_attributes("/"));
  const auto early_status = reader.start_attempt(make_status_read(log_id));
  wait_for_next_recall();
  ASSERT_OK(writer.write_file("/d/log", 1, "x"));

  // This request reaches the shard before the release, which waits for a commit.
  EXPECT_EQ(late_reader.run_attempt(make_status_read(log_id)), ObservedStatus{.size_bytes = 2});
  EXPECT_EQ(early_status->value(), ObservedStatus{.size_bytes = 1});
}

TEST_F(StatusRead, IsExactAfterARestartOfTheServersDuringTheBarrier) {
  const auto status = reader.start_attempt(make_status_read(log_id));
  wait_for_next_recall();
  cluster.crash_all_servers();
  cluster.restart_all_servers();

  ASSERT_TRUE(cluster.get_world().run_until([&] { return status->has_value(); }, 60s));
  EXPECT_EQ(status->value().value().size_bytes, 1);
}

TEST_F(StatusRead, SeesTheSavedChangesOfACrashedWriter) {
  ASSERT_OK(writer.save_mutations());
  writer.crash_client();

  EXPECT_EQ(read_status(log_id), (ObservedStatus{.size_bytes = 1, .is_leased = true}));
}

// The writer appends every millisecond while it holds the lease.
class FollowedFile : public StatusRead {
 protected:
  void SetUp() override {
    ASSERT_OK(writer.write_file("/d/log", 0, make_content(kMiB)));
    read_offset = reader.read_file("/d/log").value().size();
    append_timer.start_periodic(1ms, [this] {
      if (append == nullptr || append->has_value()) {
        ++append_count;
        append = writer.start_attempt([this](Operation& operation) {
          return operation.write_data(log_id, 0, std::string(500, 'x'), {.is_append = true});
        });
      }
    });
  }

  // Returns whether it has read anything. A call of the program takes 1 ms.
  bool read_next_block() {
    const size_t size_bytes = reader
                                  .run_attempt([this](Operation& operation) {
                                    return operation.read_data(log_id, read_offset, 64 * kKiB);
                                  })
                                  .value()
                                  .size();
    read_offset += size_bytes;
    cluster.run_for(1ms);
    return size_bytes != 0;
  }

  Timer append_timer{writer.get_process()};
  std::shared_ptr<std::optional<Result<uint64_t>>> append;
  uint64_t append_count = 0;
  uint64_t read_offset = 0;
};

TEST_F(FollowedFile, EachPollRecallsTheWriterOnce) {
  for (int round = 0; round < 5; ++round) {
    cluster.run_for(1s);
    const uint64_t recall_count = writer.get_status().recall_count;
    while (read_next_block()) {
      ASSERT_EQ(writer.get_status().recall_count, recall_count + 1);
    }
    EXPECT_EQ(read_offset, kMiB + (500 * (append_count - 1)));
  }
}

TEST_F(FollowedFile, ContinuousPollingDoesNotStopTheWriter) {
  const Duration end_time = cluster.get_world().get_elapsed_time() + 2s;
  while (cluster.get_world().get_elapsed_time() < end_time) {
    read_next_block();
  }
  EXPECT_GE(append_count, 10);
}

TEST_F(StatusRead, ListingsAndReadsLeaveTheWriterEdgeBacked) {
  for (uint64_t round = 1; round <= 5; ++round) {
    ASSERT_OK(reader.list_directory("/d"));
    ASSERT_OK(reader.read_file("/d/log"));
    ASSERT_OK(writer.create_file(fmt::format("/d/{}", round)));
    ASSERT_OK(writer.write_file("/d/log", round, "x"));
  }

  writer.set_timeout(10ms);
  ASSERT_OK(writer.create_file("/d/last"));
  ASSERT_OK(writer.write_file("/d/log", 0, "y"));
  ASSERT_OK(writer.save_mutations());
}

}  // namespace
}  // namespace epochfs::client
