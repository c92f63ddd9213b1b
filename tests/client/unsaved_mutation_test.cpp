// The end of a session repeats a mutation that still waits for its save, and reports a loss only if
// a call may have observed a discarded mutation.
#include "client/client_fixture.h"

#include "proto/message.pb.h"

namespace epochfs::client {
namespace {

// The parameter is the number of edges.
class UnsavedMutation : public testing::TestWithParam<uint32_t> {
 protected:
  void SetUp() override {
    directory_id_ = writer_.create_directory("/d/old").value();
    // These calls acquire the leases that the mutations in the cut need.
    ASSERT_OK(writer_.rename_path("/d/old", "/d/new"));
    ASSERT_OK(writer_.rename_path("/d/new", "/d/old"));
    ASSERT_OK(writer_.flush_mutations());
    mapped_id_ = writer_.create_file("/d/mapped").value();
    ASSERT_OK(writer_.run_attempt(
        [this](Operation& operation) { return operation.write_data(mapped_id_, 0, "old", {}); }));
    ASSERT_OK(writer_.run_attempt(
        [this](Operation& operation) { return operation.reserve_pages(mapped_id_, 0, 3); }));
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

  // Unlike other mutations of `writer_`, it returns before its save.
  auto start_write_back() {
    return writer_.start_attempt([this](Operation& operation) {
      return operation.write_data(mapped_id_, 0, "new", {.is_write_back = true}).map([](uint64_t) {
      });
    });
  }

  void heal_after_expiry() {
    cluster_.run_for(40s);
    cluster_.heal_all_cuts();
    cluster_.run_for(20s);
  }

  SimulatedCluster cluster_{{.edge_count = GetParam()}};
  TestClient& writer_ = add_writer(cluster_, "/d", {.client = {.saves_each_mutation = true}});
  TestClient& reader_ = cluster_.add_client();
  const InodeId parent_id_ = writer_.get_attributes("/d")->inode_id;
  InodeId directory_id_ = 0;
  InodeId mapped_id_ = 0;
};

TEST_P(UnsavedMutation, ARenameIsNotObservableAndIsRepeated) {
  cluster_.isolate_host(writer_.get_address());
  const auto outcome = start_rename();
  const auto lookup = writer_.start_attempt([this](Operation& operation) {
    return operation.look_up_entry(parent_id_, "new").map([](const InodeView&) {});
  });
  const auto creation = start_creation(writer_, directory_id_);
  cluster_.run_for(1s);
  EXPECT_FALSE(lookup->has_value());
  EXPECT_FALSE(creation->has_value());
  heal_after_expiry();
  EXPECT_THAT(*outcome, testing::Optional(Succeeds()));
  EXPECT_EQ(writer_.get_client().get_discard_count(), 0);
  ASSERT_OK(reader_.get_attributes("/d/new/file"));
}

TEST_P(UnsavedMutation, AClientThatSavesEachMutationRepeatsIt) {
  TestClient& saver = add_writer(cluster_, "/e", {.client = {.saves_each_mutation = true}});
  ASSERT_OK(saver.create_file("/e/first"));
  ASSERT_OK(saver.flush_mutations());
  const InodeId directory_id = saver.get_attributes("/e")->inode_id;
  cluster_.isolate_host(saver.get_address());
  const auto outcome = start_creation(saver, directory_id);
  ASSERT_LT(saver.get_status().saved_sequence, saver.get_status().accepted_sequence);
  heal_after_expiry();
  EXPECT_THAT(*outcome, testing::Optional(Succeeds()));
  EXPECT_EQ(saver.get_client().get_discard_count(), 0);
  ASSERT_OK(reader_.get_attributes("/e/file"));
}

TEST_P(UnsavedMutation, AnEarlierMutationThatHasReturnedIsALoss) {
  cluster_.isolate_host(writer_.get_address());
  ASSERT_THAT(*start_write_back(), testing::Optional(Succeeds()));
  const auto outcome = start_rename();
  heal_after_expiry();
  EXPECT_THAT(*outcome, testing::Optional(FailsWith(std::errc::io_error)));
  EXPECT_EQ(writer_.get_client().get_discard_count(), 1);
}

TEST_P(UnsavedMutation, ALaterMutationThatHasReturnedIsALoss) {
  cluster_.isolate_host(writer_.get_address());
  const auto outcome = start_rename();
  ASSERT_THAT(*start_write_back(), testing::Optional(Succeeds()));
  heal_after_expiry();
  EXPECT_THAT(*outcome, testing::Optional(FailsWith(std::errc::io_error)));
  EXPECT_EQ(writer_.get_client().get_discard_count(), 1);
}

INSTANTIATE_TEST_SUITE_P(EdgeCounts, UnsavedMutation, testing::Values(0, 3));

class EdgeSavedMutation : public UnsavedMutation {};

TEST_P(EdgeSavedMutation, ARenameThatAnEvictionDiscardsIsALoss) {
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

INSTANTIATE_TEST_SUITE_P(EdgeCounts, EdgeSavedMutation, testing::Values(3));

}  // namespace
}  // namespace epochfs::client
