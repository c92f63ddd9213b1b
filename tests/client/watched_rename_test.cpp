// The rename of a directory that another session watches waits for its save, so the end of the
// session can repeat it.
#include "client/client_fixture.h"

#include "proto/message.pb.h"

namespace epochfs::client {
namespace {

class WatchingCache final : public UpperCache {
 public:
  void invalidate_ranges(std::vector<KeyRange> /*ranges*/, Task on_done) override {
    runtime->post_task(std::move(on_done));
  }
  bool write_back_ranges(const std::vector<KeyRange>& /*ranges*/, Task /*on_done*/) override {
    return false;
  }
  std::vector<InodeId> list_watched_inodes(const KeyRange& range) override {
    return range.contains(Key{watched_id, kAccessPosition}) ? std::vector{watched_id}
                                                            : std::vector<InodeId>();
  }

  Runtime* runtime = nullptr;
  InodeId watched_id = 0;
};

// The parameter is the number of edges.
class WatchedRename : public testing::TestWithParam<uint32_t> {
 protected:
  void SetUp() override {
    cache_.runtime = &watcher_.get_process();
    cache_.watched_id = writer_.create_directory("/d/old").value();
    ASSERT_OK(watcher_.get_attributes("/d/old"));
    // These calls acquire the leases that the mutations in the cut need.
    ASSERT_OK(writer_.create_directory("/private"));
    ASSERT_OK(writer_.create_directory("/d/new"));
    ASSERT_OK(writer_.remove_directory("/d/new"));
    ASSERT_OK(writer_.set_attributes("/d/old", {.mode = 0775}));
    private_id_ = writer_.get_attributes("/private")->inode_id;
    ASSERT_OK(writer_.flush_mutations());
    ASSERT_TRUE(writer_.get_client().has_watchers(cache_.watched_id));
  }

  auto start_rename() {
    const Sequence previous_sequence = writer_.get_status().accepted_sequence;
    auto outcome = writer_.start_attempt([this](Operation& operation) {
      return operation.rename_entry(parent_id_, "old", parent_id_, "new", RenameMode::kReplace);
    });
    EXPECT_EQ(writer_.get_status().accepted_sequence, previous_sequence + 1);
    return outcome;
  }

  static auto start_creation(TestClient& client, InodeId directory_id) {
    return client.start_attempt([=](Operation& operation) {
      return operation.create_object(directory_id, "file", {}).map([](const InodeView&) {});
    });
  }

  void heal_after_expiry() {
    cluster_.run_for(40s);
    cluster_.heal_all_cuts();
    cluster_.run_for(20s);
  }

  WatchingCache cache_;
  SimulatedCluster cluster_{{.edge_count = GetParam()}};
  TestClient& writer_ = add_writer(cluster_, "/d");
  TestClient& watcher_ = cluster_.add_client({.callbacks = {.upper_cache = &cache_}});
  const InodeId parent_id_ = writer_.get_attributes("/d")->inode_id;
  InodeId private_id_ = 0;
};

TEST_P(WatchedRename, IsNotObservableAndIsRepeated) {
  cluster_.isolate_host(writer_.get_address());
  const auto outcome = start_rename();
  const auto lookup = writer_.start_attempt([this](Operation& operation) {
    return operation.look_up_entry(parent_id_, "new").map([](const InodeView&) {});
  });
  const auto creation = start_creation(writer_, cache_.watched_id);
  cluster_.run_for(1s);
  EXPECT_FALSE(lookup->has_value());
  EXPECT_FALSE(creation->has_value());
  heal_after_expiry();
  EXPECT_THAT(*outcome, testing::Optional(Succeeds()));
  EXPECT_EQ(writer_.get_client().get_discard_count(), 0);
  ASSERT_OK(watcher_.get_attributes("/d/new/file"));
}

TEST_P(WatchedRename, AnEarlierMutationThatHasReturnedIsALoss) {
  cluster_.isolate_host(writer_.get_address());
  ASSERT_THAT(*start_creation(writer_, private_id_), testing::Optional(Succeeds()));
  const auto outcome = start_rename();
  heal_after_expiry();
  EXPECT_THAT(*outcome, testing::Optional(FailsWith(std::errc::io_error)));
  EXPECT_EQ(writer_.get_client().get_discard_count(), 1);
}

TEST_P(WatchedRename, ALaterMutationThatHasReturnedIsALoss) {
  cluster_.isolate_host(writer_.get_address());
  const auto outcome = start_rename();
  ASSERT_THAT(*start_creation(writer_, private_id_), testing::Optional(Succeeds()));
  heal_after_expiry();
  EXPECT_THAT(*outcome, testing::Optional(FailsWith(std::errc::io_error)));
  EXPECT_EQ(writer_.get_client().get_discard_count(), 1);
}

INSTANTIATE_TEST_SUITE_P(EdgeCounts, WatchedRename, testing::Values(0, 3));

class EdgeSavedRename : public WatchedRename {};

TEST_P(EdgeSavedRename, ThatAnEvictionDiscardsIsALoss) {
  const SessionId session_id = writer_.get_status().session_id;
  cluster_.cut_site(0);
  const auto outcome = start_rename();
  cluster_.run_for(1s);
  ASSERT_THAT(*outcome, testing::Optional(Succeeds()));
  cluster_.run_for(60s);
  proto::Message request;
  request.mutable_eviction_request()->set_session_id(session_id);
  request.mutable_eviction_request()->set_evict(true);
  ASSERT_FALSE(cluster_.send_request(get_shard_id(session_id), request)->has_failure());
  heal_after_expiry();
  EXPECT_EQ(writer_.get_client().get_discard_count(), 1);
}

INSTANTIATE_TEST_SUITE_P(EdgeCounts, EdgeSavedRename, testing::Values(3));

}  // namespace
}  // namespace epochfs::client
