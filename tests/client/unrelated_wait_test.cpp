// A stopped shard, a download or a queue of lock waiters delays only the calls that need it.
#include "client/lock_fixture.h"
#include "proto/message.pb.h"

namespace epochfs::client {
namespace {

// Shard N is only on server N. A builder has read a file on shard 0, and has saved changes on
// shards 0 and 2 when shard 2 stops. The parameter selects a restricted credential.
class StoppedShard : public testing::TestWithParam<bool> {
 protected:
  StoppedShard() {
    TestClient& creator = cluster_.add_client({.client = {.home_shard_id = 2}});
    EXPECT_THAT(creator.create_directory("/output", 0777), Succeeds());
    EXPECT_THAT(creator.shut_down(), Succeeds());
    EXPECT_THAT(writer_.create_directory("/logs", 0777), Succeeds());
    EXPECT_THAT(writer_.create_directory("/source"), Succeeds());
    EXPECT_THAT(writer_.create_file("/source/header", "old"), Succeeds());
    EXPECT_EQ(builder_.read_file("/source/header"), "old");
    for (int index = 0; index < kFileCount; ++index) {
      EXPECT_THAT(builder_.create_file(fmt::format("/output/{}", index)), Succeeds());
      EXPECT_THAT(builder_.create_file(fmt::format("/logs/{}", index)), Succeeds());
    }
    EXPECT_THAT(builder_.save_mutations(), Succeeds());
    EXPECT_LT(builder_.get_status().committed_sequence + 4, builder_.get_status().saved_sequence);
    cluster_.get_server(2).crash_host();
    writer_.set_timeout(3s);
  }

  static TestClientOptions make_builder_options() {
    TestClientOptions options{.client = {.home_shard_id = 1}, .credential = proto::Credential()};
    options.credential->set_credential_id(77);
    options.credential->set_role(proto::ROLE_CLIENT);
    options.credential->set_may_act_as_root(!GetParam());
    options.credential->add_user_ids(0);
    options.credential->add_group_ids(0);
    return options;
  }

  void expect_files_after_restart() {
    cluster_.get_server(2).restart_host();
    writer_.set_timeout(20s);
    EXPECT_EQ(writer_.list_directory("/output").value().size(), kFileCount);
    EXPECT_EQ(writer_.list_directory("/logs").value().size(), kFileCount);
  }

  static constexpr int kFileCount = 40;
  SimulatedCluster cluster_{{.shard_count = 3, .replica_count = 1}};
  TestClient& writer_ = cluster_.add_client({.client = {.home_shard_id = 0}});
  TestClient& builder_ = cluster_.add_client(make_builder_options());
};

TEST_P(StoppedShard, HoldsNoReleaseOnAnotherShard) {
  cluster_.run_for(8s);
  ASSERT_OK(writer_.write_file("/source/header", 0, "new"));
  expect_files_after_restart();
  ASSERT_OK(builder_.flush_mutations());
}

TEST_P(StoppedShard, KeepsNoReadLeaseOfADeadClient) {
  builder_.crash_client();
  cluster_.run_for(30s);
  ASSERT_OK(writer_.write_file("/source/header", 0, "new"));
  expect_files_after_restart();
}

TEST_P(StoppedShard, PermitsTheEvictionOfADeadClient) {
  proto::Message request;
  request.mutable_eviction_request()->set_session_id(builder_.get_status().session_id);
  request.mutable_eviction_request()->set_evict(true);
  builder_.crash_client();
  cluster_.run_for(30s);
  EXPECT_TRUE(cluster_.send_request(1, request)->session_state().is_evicted());
  EXPECT_THAT(writer_.list_directory("/logs"), Succeeds());
}

INSTANTIATE_TEST_SUITE_P(Credentials, StoppedShard, testing::Bool());

TEST(UnrelatedWait, AFlushDoesNotFollowTheDataOfADownload) {
  constexpr uint64_t kFileBytes = 32 * kMiB;
  SimulatedCluster cluster({.edge_count = 0});
  TestClient& creator = cluster.add_client();
  const InodeId file_id = creator.create_file("/table").value();
  for (uint64_t offset = 0; offset < kFileBytes; offset += kMiB) {
    ASSERT_OK(creator.write_file("/table", offset, make_content(kMiB, offset)));
  }
  ASSERT_OK(creator.shut_down());
  TestClient& client = add_writer(cluster, "/d");
  ASSERT_OK(client.get_attributes("/table"));
  for (ServerId server_id = 0; server_id < cluster.get_server_count(); ++server_id) {
    cluster.get_network().set_link(client.get_address(),
                                   cluster.get_server(server_id).get_address(),
                                   {.latency = 20ms, .bytes_per_second = 256 * kKiB});
  }
  for (uint64_t offset = 0; offset < kFileBytes; offset += kMiB) {
    client.start_attempt(
        [=](Operation& operation) { return operation.read_data(file_id, offset, kMiB); });
  }
  cluster.run_for(1s);
  client.set_timeout(3s);
  ASSERT_OK(client.create_file("/d/output", "content"));
  ASSERT_OK(client.flush_mutations());
}

TEST(UnrelatedWait, ALockOfAFreeRangeDoesNotFollowTheWaiters) {
  constexpr uint64_t kWaiterCount = 4096;
  SimulatedCluster cluster;
  TestClient& holder = cluster.add_client();
  TestClient& waiter = cluster.add_client();
  const InodeId file_id = holder.create_file("/records").value();
  ASSERT_OK(waiter.get_attributes("/records"));
  ASSERT_TRUE(try_lock(holder, make_lock(file_id, 1, {0, kWaiterCount + 1, kExclusive})));
  const auto make_record_lock = [=](uint64_t offset) {
    return make_lock(file_id, offset + 1, {offset, offset + 1, kExclusive});
  };
  for (uint64_t offset = 0; offset < kWaiterCount; ++offset) {
    waiter.start_attempt([=](Operation& operation) {
      return operation.lock_range(make_record_lock(offset), LockAction::kWait);
    });
  }
  cluster.run_for(1s);
  waiter.set_timeout(1s);
  EXPECT_TRUE(try_lock(waiter, make_record_lock(2 * kWaiterCount)));
  EXPECT_THAT(run_lock(waiter, make_record_lock(kWaiterCount), LockAction::kWait),
              FailsWith(std::errc::no_lock_available));
}

}  // namespace
}  // namespace epochfs::client
