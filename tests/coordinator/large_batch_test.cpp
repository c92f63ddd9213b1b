#include <tuple>

#include "base/probe.h"
#include "client/client_fixture.h"
#include "coordinator/cluster_helpers.h"
#include "model/limits.h"
#include "server/record_key.h"
#include "server/slice_limits.h"
#include "storage/record_store.h"

namespace epochfs::server {
namespace {

using testing::IsEmpty;

// The epochs wait for a flush or a recovery, and then form one batch.
TestClientOptions make_holding_options() {
  return {.client = {.fold_duration = 1h, .epoch_duration = 1h}};
}

void expect_consistency(TestClient& client) {
  const Result<client::CheckReport> report = client.check_file_system();
  ASSERT_OK(report);
  EXPECT_THAT(report->defects, IsEmpty());
}

void expect_no_unfinished_parts(SimulatedCluster& cluster) {
  cluster.run_for(1s);
  for (ShardId shard_id = 0; shard_id < cluster.get_options().shard_count; ++shard_id) {
    const auto records = storage::make_record_store(
        *cluster.wait_for_leader(shard_id).find_service(shard_id)->store, kMiB);
    for (const RecordPrefix prefix :
         {RecordPrefix::kOutbox, RecordPrefix::kStagedChunk, RecordPrefix::kPartCursor}) {
      records->scan_range(encode_record_key(prefix), encode_record_prefix_end(prefix),
                          [&](std::string_view, std::string_view) {
                            ADD_FAILURE()
                                << "shard_id=" << shard_id
                                << " keeps a record with prefix=" << static_cast<char>(prefix);
                            return false;
                          });
    }
  }
}

// Measures the Raft batches that server 1 receives.
class LogObserver {
 public:
  explicit LogObserver(SimulatedCluster& cluster) {
    cluster.get_network().set_message_filter(
        [this, address = cluster.get_server(1).get_address()](const SimulatedProcess&,
                                                              const SimulatedProcess& receiver,
                                                              const proto::Message& message) {
          if (receiver.get_options().address == address) {
            for (const proto::RaftEntry& entry : message.raft().append_request().entries()) {
              total_bytes += entry.data().size();
              batch_bytes_ += entry.data().size();
              max_batch_bytes = std::max(max_batch_bytes, batch_bytes_);
              batch_bytes_ = entry.is_continued() ? batch_bytes_ : 0;
            }
          }
          return true;
        });
  }

  uint64_t total_bytes = 0;
  uint64_t max_batch_bytes = 0;

 private:
  uint64_t batch_bytes_ = 0;
};

// The parameter tells whether the servers recover the writes from the edges.
class ScatteredWrites : public testing::TestWithParam<bool> {
 protected:
  static constexpr uint64_t kBlockCount = 200;
  static constexpr int kSliceRecordCount = 1024;

  void SetUp() override {
    ASSERT_OK(writer.create_file("/d/image", content));
    ASSERT_OK(writer.flush_mutations());
  }

  void write_to_each_block(uint64_t offset, const std::string& data) {
    for (; offset < content.size(); offset += kBlockBytes) {
      content.replace(offset, data.size(), data);
      ASSERT_OK(writer.write_file("/d/image", offset, data));
    }
  }

  void commit_and_verify_writes() {
    ASSERT_OK(writer.save_mutations());
    if (GetParam()) {
      writer.crash_client();
    }
    TestClient& reader = cluster.add_client();
    EXPECT_TRUE(reader.read_file("/d/image") == content);
    expect_consistency(reader);
  }

  SimulatedCluster cluster{{.shard_count = 1, .slice_record_count = kSliceRecordCount}};
  TestClient& writer = add_writer(cluster, "/d", make_holding_options());
  std::string content = make_content(kBlockCount * kBlockBytes);
};

INSTANTIATE_TEST_SUITE_P(, ScatteredWrites, testing::Bool(),
                         [](const auto& info) { return info.param ? "Recovered" : "Flushed"; });

TEST_P(ScatteredWrites, CostTheLogLittleMoreThanTheirData) {
  const LogObserver log(cluster);
  for (uint64_t offset = 0; offset < content.size(); offset += kBlockBytes / 2) {
    content[offset] = 'x';
    ASSERT_OK(writer.write_file("/d/image", offset, "x"));
  }
  commit_and_verify_writes();
  EXPECT_LT(log.total_bytes, kBlockCount * 256);
}

TEST_P(ScatteredWrites, ThatMergeEveryBlockAreAppliedInBoundedBatches) {
  write_to_each_block(0, make_content((kBlockBytes / 4) - 200, 2));
  ASSERT_OK(writer.flush_mutations());
  const LogObserver log(cluster);
  write_to_each_block(40'000, "patched");
  commit_and_verify_writes();
  EXPECT_GT(log.total_bytes, kBlockCount * kBlockBytes) << "the writes merged no block";
  EXPECT_LT(log.max_batch_bytes, 2 * make_slice_limits(kSliceRecordCount).written_bytes);
}

// One epoch that is staged and then applied in slices on two shards: it moves files out of the root
// directory of shard 0, and writes them on its home shard 1.
class LargeBatch : public testing::Test {
 protected:
  static constexpr int kFileCount = 40;

  static std::string make_path(int index) { return fmt::format("/file-{}", index); }

  static TestClientOptions make_writer_options() {
    TestClientOptions options = make_holding_options();
    options.client.home_shard_id = 1;
    return options;
  }

  void SetUp() override {
    for (int index = 0; index < kFileCount; ++index) {
      ASSERT_OK(writer.create_file(make_path(index), "old"));
    }
    ASSERT_OK(writer.flush_mutations());
    for (int index = 0; index < kFileCount; ++index) {
      ASSERT_OK(writer.write_file(make_path(index), 0, make_content(2 * kKiB, index)));
      ASSERT_OK(writer.rename_path(make_path(index), "/d" + make_path(index)));
    }
    ASSERT_OK(writer.save_mutations());
  }

  // Starts the commit, and runs it until it has reached `probe` `count` times.
  void commit_until_probe(const std::string& probe, uint64_t count) {
    const uint64_t end_count = get_probe_counter(probe) + count;
    writer.start_attempt([](client::Operation& operation) { return operation.flush_mutations(); });
    ASSERT_TRUE(
        cluster.get_world().run_until([&] { return get_probe_counter(probe) >= end_count; }));
  }

  void expect_whole_batch() {
    TestClient& reader = cluster.add_client();
    EXPECT_EQ(reader.list_directory("/"), std::vector<std::string>{"d"});
    for (int index = kFileCount - 1; index >= 0; --index) {
      ASSERT_TRUE(reader.read_file("/d" + make_path(index)) == make_content(2 * kKiB, index));
    }
    expect_consistency(reader);
    expect_no_unfinished_parts(cluster);
  }

  SimulatedCluster cluster{{.slice_record_count = 4}};
  TestClient& writer = add_writer(cluster, "/d", make_writer_options());
};

TEST_F(LargeBatch, PartiallyAppliedPartIsNoDefect) {
  commit_until_probe("participant.part_applied_partially", 1);
  const Result<client::CheckReport> report = writer.check_file_system();
  ASSERT_OK(report);
  EXPECT_THAT(report->defects, IsEmpty());
  expect_whole_batch();
}

TEST_F(LargeBatch, ReleasesWaitWhileANewLeaderReadsTheOutbox) {
  drop_peer_requests(cluster,
                     [](const proto::PeerRequest& request) { return request.has_apply(); });
  ASSERT_OK(writer.flush_mutations());
  const uint64_t deferred_count = get_probe_counter("coordinator.request_awaits_outbox");
  cluster.wait_for_leader(1).crash_host();
  cluster.wait_for_leader(1).stall_background_work(1, 5s);
  deliver_all_messages(cluster);
  expect_whole_batch();
  EXPECT_GT(get_probe_counter("coordinator.request_awaits_outbox"), deferred_count);
}

TEST(LargeRecords, SmallChangesToThemAreValidatedInSlices) {
  constexpr int kFileCount = 8;
  SimulatedCluster cluster({.shard_count = 1, .slice_record_count = 2 * kFileCount});
  TestClient& writer = add_writer(cluster, "/d", make_holding_options());
  for (int index = 0; index < kFileCount; ++index) {
    const std::string path = fmt::format("/d/link-{}", index);
    ASSERT_OK(writer.create_object(
        path, {.type = proto::FILE_TYPE_SYMLINK, .symlink_target = std::string(4000, 'x')}));
  }
  ASSERT_OK(writer.flush_mutations());
  const uint64_t sliced_count = get_probe_counter("coordinator.home_part_sliced");
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_OK(writer.set_attributes(fmt::format("/d/link-{}", index), {.user_id = 7}));
  }
  ASSERT_OK(writer.flush_mutations());
  EXPECT_EQ(get_probe_counter("coordinator.home_part_sliced"), sliced_count + 1);
  EXPECT_EQ(cluster.add_client().get_attributes("/d/link-7").value().access.user_id(), 7);
}

struct CrashPoint {
  std::string probe;
  uint64_t count = 0;
};

// The crash point, the shard whose leader crashes, and whether the writer crashes too.
class LargeBatchCrash : public LargeBatch,
                        public testing::WithParamInterface<std::tuple<CrashPoint, ShardId, bool>> {
};

INSTANTIATE_TEST_SUITE_P(
    , LargeBatchCrash,
    testing::Combine(testing::Values(CrashPoint{"coordinator.home_part_sliced", 1},
                                     CrashPoint{"coordinator.chunk_staged", 1},
                                     CrashPoint{"coordinator.chunk_staged", 30},
                                     CrashPoint{"participant.part_applied_partially", 1},
                                     CrashPoint{"participant.part_applied_partially", 6},
                                     CrashPoint{"participant.part_applied_partially", 30}),
                     testing::Values(0, 1), testing::Bool()));

TEST_P(LargeBatchCrash, LeavesTheWholeBatchAndNoRecordOfIt) {
  const auto& [point, shard_id, crashes_writer] = GetParam();
  commit_until_probe(point.probe, point.count);
  cluster.wait_for_leader(shard_id).crash_host();
  if (crashes_writer) {
    writer.crash_client();
  }
  expect_whole_batch();
}

}  // namespace
}  // namespace epochfs::server
