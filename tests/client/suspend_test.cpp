// A suspend saves everything, changes no later answer, and holds no call.
#include <cerrno>

#include "client/client_fixture.h"

namespace epochfs::client {
namespace {

// Has one dirty page of one open file.
class DirtyPageCache final : public UpperCache {
 public:
  void invalidate_ranges(std::vector<KeyRange> /*ranges*/, Task on_done) override {
    client->get_process().post_task(std::move(on_done));
  }
  bool write_back_ranges(const std::vector<KeyRange>& /*ranges*/, Task on_done) override {
    client->get_process().post_task([this, on_done = std::move(on_done)] {
      if (const InodeId inode_id = std::exchange(dirty_file_id, 0); inode_id != 0) {
        client->start_attempt([=](Operation& operation) {
          return operation.write_data(inode_id, 0, "new", {.is_write_back = true});
        });
        client->get_client().release_pages(inode_id);
      }
      on_done();
    });
    return true;
  }

  TestClient* client = nullptr;
  InodeId dirty_file_id = 0;
};

// The parameter selects a restricted credential.
class Suspend : public testing::TestWithParam<bool> {
 protected:
  Suspend() {
    EXPECT_THAT(other_.create_directory("/d", 0777), Succeeds());
    EXPECT_THAT(other_.create_file("/d/file", content_, 0666), Succeeds());
    EXPECT_THAT(other_.flush_mutations(), Succeeds());
    file_id_ = laptop_.get_attributes("/d/file")->inode_id;
    laptop_.get_client().add_reference(file_id_);
  }

  static TestClientOptions make_options(uint64_t credential_id) {
    TestClientOptions options{.credential = proto::Credential()};
    options.credential->set_credential_id(credential_id);
    options.credential->set_role(proto::ROLE_CLIENT);
    options.credential->set_may_act_as_root(!GetParam());
    options.credential->add_user_ids(1000);
    return options;
  }

  Result<void> suspend_client(TestClient& client, const SuspendOptions& options = {}) {
    std::optional<Result<void>> outcome;
    client.get_client().suspend_session(options,
                                        [&](const Result<void>& result) { outcome = result; });
    EXPECT_TRUE(cluster_.get_world().run_until([&] { return outcome.has_value(); }, 5s));
    if (!outcome) {
      client.get_client().resume_session();
    }
    return outcome.value();
  }

  // Exceeds the lease. Another client removes the open file meanwhile.
  void sleep_beside_removal() {
    cluster_.isolate_host(laptop_.get_address());
    ASSERT_OK(other_.unlink_file("/d/file"));
    ASSERT_OK(other_.flush_mutations());
    cluster_.run_for(60s);
    cluster_.heal_all_cuts();
    laptop_.get_client().resume_session();
    cluster_.run_for(10s);
  }

  bool is_file_readable(TestClient& client) {
    return client.run_attempt([this](Operation& operation) {
      return operation.read_data(file_id_, 0, content_.size());
    }) == content_;
  }

  bool is_file_allocated() {
    cluster_.run_for(10s);
    return other_.check_file_system().value().used.bytes >= content_.size();
  }

  const std::string content_ = make_content(300 * kKiB);
  SimulatedCluster cluster_{{.edge_count = 0}};
  TestClient& other_ = cluster_.add_client();
  TestClient& laptop_ = cluster_.add_client(make_options(77));
  InodeId file_id_ = 0;
};

TEST_P(Suspend, KeepsAnOpenFileWithoutANameUntilItIsClosed) {
  ASSERT_OK(laptop_.unlink_file("/d/file"));
  for (int round_index = 0; round_index < 2; ++round_index) {
    ASSERT_OK(suspend_client(laptop_));
    EXPECT_EQ(laptop_.get_status().session_id, 0);
    cluster_.wait_for_leader(get_shard_id(file_id_)).crash_host();
    cluster_.run_for(10s);
    cluster_.restart_all_servers();
    laptop_.get_client().resume_session();
    cluster_.run_for(10s);
    EXPECT_TRUE(is_file_readable(laptop_));
  }
  laptop_.get_client().drop_references(file_id_, 1);
  EXPECT_FALSE(is_file_allocated());
}

TEST_P(Suspend, KeepsAnOpenFileThatIsRemovedDuringTheSleep) {
  ASSERT_OK(suspend_client(laptop_));
  sleep_beside_removal();
  EXPECT_TRUE(is_file_readable(laptop_));
}

TEST_P(Suspend, KeepsAnOpenFileIfACallOpensASessionBeforeTheSleep) {
  ASSERT_OK(suspend_client(laptop_));
  laptop_.set_timeout(1s);
  ASSERT_OK(laptop_.get_attributes("/d/file"));
  cluster_.run_for(1s);
  sleep_beside_removal();
  EXPECT_TRUE(is_file_readable(laptop_));
}

TEST_P(Suspend, KeepsAnOpenFileIfALockKeepsTheSession) {
  const FileLock lock{.target = {file_id_, proto::LOCK_FAMILY_FLOCK},
                      .range = {.mode = proto::LOCK_MODE_SHARED},
                      .owner_id = 1,
                      .file_handle = 1};
  ASSERT_OK(laptop_.run_attempt(
      [&](Operation& operation) { return operation.lock_range(lock, LockAction::kTry); }));
  EXPECT_THAT(suspend_client(laptop_), FailsWith(std::errc::device_or_resource_busy));
  sleep_beside_removal();
  EXPECT_TRUE(is_file_readable(laptop_));
  ASSERT_OK(laptop_.get_client().check_handle_locks(1));
}

TEST_P(Suspend, ServesCachedCallsAfterTheLinkHasStopped) {
  ASSERT_OK(suspend_client(laptop_, {.keeps_session = true}));
  cluster_.isolate_host(laptop_.get_address());
  EXPECT_THAT(suspend_client(laptop_), FailsWith(std::errc::timed_out));
  laptop_.set_timeout(1ms);
  ASSERT_OK(laptop_.get_attributes("/d/file"));
  laptop_.set_timeout(5s);
  sleep_beside_removal();
  EXPECT_TRUE(is_file_readable(laptop_));
}

TEST_P(Suspend, EndsAnIdleSessionBeforeTheLinkStops) {
  TestClientOptions options = make_options(80);
  options.client.session_idle_timeout = 5s;
  TestClient& reader = cluster_.add_client(options);
  ASSERT_OK(reader.list_directory("/d"));
  ASSERT_OK(suspend_client(reader, {.keeps_session = true}));
  EXPECT_NE(reader.get_status().session_id, 0);
  reader.get_client().resume_session();
  cluster_.run_for(15s);
  ASSERT_OK(suspend_client(reader, {.keeps_session = true}));
  cluster_.run_for(1s);
  cluster_.isolate_host(reader.get_address());
  other_.set_timeout(1s);
  ASSERT_OK(other_.rename_path("/d", "/e"));
  ASSERT_OK(other_.flush_mutations());
}

TEST_P(Suspend, FreesAFileThatWasClosedDuringTheSuspension) {
  ASSERT_OK(suspend_client(laptop_));
  laptop_.get_client().drop_references(file_id_, 1);
  sleep_beside_removal();
  EXPECT_FALSE(is_file_allocated());
}

TEST_P(Suspend, FreesTheFilesOfAClientThatShutsDownDuringTheSuspension) {
  ASSERT_OK(laptop_.unlink_file("/d/file"));
  ASSERT_OK(suspend_client(laptop_));
  ASSERT_OK(laptop_.shut_down());
  EXPECT_FALSE(is_file_allocated());
}

TEST_P(Suspend, FreesTheFilesOfAClientThatDoesNotReturnWithinAWeek) {
  ASSERT_OK(suspend_client(laptop_));
  laptop_.crash_client();
  ASSERT_OK(other_.unlink_file("/d/file"));
  ASSERT_OK(other_.flush_mutations());
  EXPECT_TRUE(is_file_allocated());
  for (ServerId server_id = 0; server_id < cluster_.get_server_count(); ++server_id) {
    cluster_.get_server(server_id).step_wall_clock(std::chrono::days(8));
  }
  TestClient& visitor = cluster_.add_client();
  ASSERT_OK(visitor.get_attributes("/"));
  ASSERT_OK(visitor.shut_down());  // Starts a pass of the collector.
  EXPECT_FALSE(is_file_allocated());
}

TEST_P(Suspend, GivesAnotherRestrictedCredentialNoAccessToARetainedFile) {
  ASSERT_OK(laptop_.unlink_file("/d/file"));
  ASSERT_OK(suspend_client(laptop_));
  TestClient& stranger = cluster_.add_client(make_options(78));
  ASSERT_OK(stranger.get_attributes("/"));
  stranger.get_client().add_reference(file_id_);
  ASSERT_OK(suspend_client(stranger));
  EXPECT_EQ(is_file_readable(stranger), !GetParam());
}

TEST_P(Suspend, SavesMappedStoresAndEndsTheSession) {
  DirtyPageCache cache;
  TestClientOptions options = make_options(79);
  options.callbacks.upper_cache = &cache;
  TestClient& mapper = *(cache.client = &cluster_.add_client(options));
  ASSERT_OK(mapper.get_attributes("/d/file"));
  ASSERT_OK(mapper.run_attempt(
      [this](Operation& operation) { return operation.reserve_pages(file_id_, 0, 3); }));
  cache.dirty_file_id = file_id_;
  ASSERT_OK(suspend_client(mapper));
  EXPECT_EQ(mapper.get_status().session_id, 0);
  mapper.crash_client();
  EXPECT_EQ(other_.read_file("/d/file")->substr(0, 3), "new");
}

TEST_P(Suspend, FinishesBesideAWriterAndCommitsItsLaterWritesAtOnce) {
  ASSERT_OK(laptop_.write_file("/d/file", 0, "first"));
  Timer timer(laptop_.get_process());
  timer.start_periodic(5ms, [this] {
    laptop_.start_attempt(
        [this](Operation& operation) { return operation.write_data(file_id_, 0, "line", {}); });
  });
  ASSERT_OK(suspend_client(laptop_));
  cluster_.run_for(1s);
  timer.cancel();
  cluster_.run_for(200ms);
  EXPECT_EQ(laptop_.get_status().committed_sequence, laptop_.get_status().accepted_sequence);
}

TEST_P(Suspend, StopsTheOpeningOfASession) {
  ASSERT_OK(suspend_client(laptop_));
  cluster_.isolate_host(laptop_.get_address());
  laptop_.get_client().resume_session();
  ASSERT_OK(suspend_client(laptop_));
  cluster_.heal_all_cuts();
  cluster_.run_for(20s);
  EXPECT_EQ(laptop_.get_status().session_id, 0);
}

INSTANTIATE_TEST_SUITE_P(Credentials, Suspend, testing::Bool());

}  // namespace
}  // namespace epochfs::client
