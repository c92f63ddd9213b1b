// Several clients set the times of one file.
#include <vector>

#include "client/client_fixture.h"
#include "model/data_version.h"

namespace epochfs::client {
namespace {

constexpr Duration kRoundTrip = 40ms;
constexpr Duration kLease = 5s;
constexpr const char* kPath = "/cache/entry";
constexpr AttributeChanges kTouch{.access_time_ns = kCurrentTime,
                                  .modification_time_ns = kCurrentTime};

class HotFile : public testing::Test {
 protected:
  HotFile() {
    for (uint32_t index = 0; index < 6; ++index) {
      clients_.push_back(&cluster_.add_client({.site_index = index % 2}));
    }
    for (int round = 0; round < 2; ++round) {
      for (TestClient* client : clients_) {
        EXPECT_EQ(client->read_file(kPath), content_);
        EXPECT_THAT(client->set_attributes(kPath, kTouch), Succeeds());
      }
    }
  }

  auto start_change(TestClient& client, const AttributeChanges& changes) const {
    return client.start_attempt([this, changes](Operation& operation) {
      return operation.set_attributes(file_id_, changes).map([](const InodeView&) {});
    });
  }

  proto::Status read_status(TestClient& client) const {
    const auto get_status = [this](Operation& operation) {
      return operation.get_attributes(file_id_).map(
          [](const InodeView& view) { return *view.status; });
    };
    return client.run_attempt(get_status).value();
  }

  Duration get_time() { return cluster_.get_world().get_elapsed_time(); }

  const std::string content_ = std::string(100'000, 'x');
  SimulatedCluster cluster_{{.site_count = 2, .lease_duration = kLease}};
  TestClient& owner_ = add_writer(cluster_, "/cache");
  const InodeId file_id_ = owner_.create_file(kPath, content_).value();
  std::vector<TestClient*> clients_;
};

TEST_F(HotFile, ATimeChangeKeepsTheDataVersion) {
  ASSERT_OK(owner_.write_file(kPath, 0, "y"));
  const DataVersion expected_version = get_data_version(read_status(owner_));
  for (TestClient* client : clients_) {
    start_change(*client, kTouch);
  }
  cluster_.run_for(1s);
  EXPECT_EQ(get_data_version(read_status(cluster_.add_client())), expected_version);
}

TEST_F(HotFile, ConcurrentChangesCompleteAndKeepTheCachedData) {
  const ClientStatus earlier_status = clients_[0]->get_status();
  for (int round = 0; round < 400; ++round) {
    std::vector<std::shared_ptr<std::optional<Result<void>>>> outcomes;
    outcomes.reserve(clients_.size());
    for (TestClient* client : clients_) {
      outcomes.push_back(start_change(*client, kTouch));
    }
    cluster_.run_for(std::ssize(clients_) * 3 * kRoundTrip);
    for (const auto& outcome : outcomes) {
      ASSERT_TRUE(outcome->has_value()) << "round=" << round;
      ASSERT_OK(**outcome);
    }
  }
  EXPECT_EQ(clients_[0]->read_file(kPath), content_);
  EXPECT_EQ(clients_[0]->get_status().block_request_count, earlier_status.block_request_count);
  EXPECT_THAT(owner_.check_file_system()->defects, testing::IsEmpty());
}

TEST_F(HotFile, AChangeKeepsTheTimeThatItOmits) {
  ASSERT_OK(clients_[0]->set_attributes(kPath, {.access_time_ns = 5}));
  ASSERT_OK(clients_[1]->set_attributes(kPath, {.modification_time_ns = 7}));
  for (TestClient* client : clients_) {
    EXPECT_EQ(read_status(*client).access_time_ns(), 5);
    EXPECT_EQ(read_status(*client).modification_time_ns(), 7);
  }
}

TEST_F(HotFile, AStatSeesEveryChangeThatHasReturned) {
  for (TestClient* client : clients_) {
    const int64_t previous_time_ns = read_status(owner_).modification_time_ns();
    ASSERT_OK(client->set_attributes(kPath, kTouch));
    const proto::Status status = read_status(owner_);
    EXPECT_GT(status.modification_time_ns(), previous_time_ns);
    EXPECT_EQ(status.change_time_ns(), status.modification_time_ns());
  }
}

TEST_F(HotFile, AWriteAndAModeChangeReachEveryHolder) {
  ASSERT_OK(clients_[0]->set_attributes(kPath, {.access_time_ns = 5}));
  ASSERT_OK(clients_[1]->write_file(kPath, content_.size(), "tail"));
  ASSERT_OK(clients_[2]->set_attributes(kPath, {.modification_time_ns = 7}));
  ASSERT_OK(clients_[3]->set_attributes(kPath, {.mode = 0600}));
  for (TestClient* client : clients_) {
    EXPECT_EQ(client->read_file(kPath), content_ + "tail");
    EXPECT_EQ(client->get_attributes(kPath)->access.mode(), 0600);
    EXPECT_EQ(read_status(*client).access_time_ns(), 5);
    EXPECT_EQ(read_status(*client).modification_time_ns(), 7);
  }
}

TEST_F(HotFile, ACancelledChangeDoesNotOverwriteALaterOne) {
  cluster_.isolate_host(clients_.back()->get_address());
  clients_.back()->set_timeout(100ms);
  std::ignore = clients_.back()->set_attributes(kPath, {.modification_time_ns = 5});
  const auto outcome = start_change(*clients_[0], {.modification_time_ns = 7});
  cluster_.run_for(1s);
  cluster_.heal_all_cuts();
  cluster_.run_for(kLease);
  ASSERT_OK(outcome->value());
  EXPECT_EQ(read_status(owner_).modification_time_ns(), 7);
}

TEST_F(HotFile, ACutOfficeBlocksChangesAndReadersOnlyUntilItsExpiry) {
  cluster_.cut_site(1);
  owner_.set_timeout(2 * kLease);
  ASSERT_OK(owner_.set_attributes(kPath, kTouch));
  EXPECT_EQ(owner_.read_file(kPath), content_);
}

TEST_F(HotFile, ItsStatusIsLeasedAgainOnceItIsIdle) {
  const std::string expected_status = read_status(owner_).ShortDebugString();
  for (int second = 0; second < 15; ++second) {
    cluster_.run_for(1s);
    EXPECT_EQ(read_status(owner_).ShortDebugString(), expected_status);
  }
  const Duration start_time = get_time();
  read_status(owner_);
  EXPECT_LT(get_time() - start_time, kRoundTrip / 2);
}

TEST_F(HotFile, ItsRemovalFreesItsSpace) {
  const uint64_t used_bytes = owner_.get_space_usage()->used.bytes;
  ASSERT_OK(clients_[0]->unlink_file(kPath));
  ASSERT_OK(clients_[0]->flush_mutations());
  cluster_.run_for(5s);
  EXPECT_LE(owner_.get_space_usage()->used.bytes, used_bytes - content_.size());
  EXPECT_THAT(owner_.check_file_system()->defects, testing::IsEmpty());
}

// The parameter is the time from the start of the call to the cut, in milliseconds.
class HotFileOfficeCut : public HotFile, public testing::WithParamInterface<int> {};

TEST_P(HotFileOfficeCut, AChangeIsAppliedOnceAlthoughItsSessionEnds) {
  const auto outcome = start_change(*clients_[1], {.modification_time_ns = 5});
  cluster_.run_for(GetParam() * 1ms);
  cluster_.cut_site(1);
  cluster_.run_for(3 * kLease);
  const bool was_committed = read_status(owner_).modification_time_ns() == 5;
  ASSERT_OK(owner_.set_attributes(kPath, {.modification_time_ns = 7}));
  cluster_.heal_all_cuts();
  cluster_.run_for(3 * kLease);
  ASSERT_OK(outcome->value());
  EXPECT_EQ(read_status(owner_).modification_time_ns(), was_committed ? 7 : 5);
  EXPECT_EQ(clients_[1]->get_client().get_discard_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(CutTime, HotFileOfficeCut, testing::Range(0, 60, 8));

TEST_F(HotFile, ALinkRacingWithTheLastUnlinkKeepsTheFileOrFails) {
  const InodeId directory_id = owner_.get_attributes("/cache")->inode_id;
  const auto removal = clients_[0]->start_attempt(
      [&](Operation& operation) { return operation.unlink_file(directory_id, "entry"); });
  const Result<void> link = clients_[1]->link_file(kPath, "/link");
  cluster_.run_for(10s);
  ASSERT_OK(removal->value());
  EXPECT_EQ(owner_.read_file("/link") == content_, link.has_value());
  EXPECT_THAT(owner_.check_file_system()->defects, testing::IsEmpty());
}

}  // namespace
}  // namespace epochfs::client
