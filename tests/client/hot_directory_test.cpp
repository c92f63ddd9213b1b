#include <algorithm>
#include <vector>

#include "client/client_fixture.h"
#include "proto/message.pb.h"

namespace epochfs::client {
namespace {

using testing::Contains;
using testing::SizeIs;

class HotDirectory : public testing::Test {
 protected:
  static constexpr Duration kRoundTrip = 40ms;

  HotDirectory() : owner_(add_writer(cluster_, "/hot")) {
    directory_id_ = owner_.get_attributes("/hot")->inode_id;
  }

  // Adds clients that each create one subdirectory.
  std::vector<TestClient*> add_writers(int count, uint32_t site_index = 0) {
    std::vector<TestClient*> writers;
    for (int index = 0; index < count; ++index) {
      writers.push_back(&cluster_.add_client({.site_index = site_index}));
      EXPECT_THAT(writers.back()->create_directory(make_path()), Succeeds());
      EXPECT_THAT(writers.back()->flush_mutations(), Succeeds());
    }
    return writers;
  }

  std::string make_path() { return fmt::format("/hot/{}", ++name_count_); }
  Duration get_time() { return cluster_.get_world().get_elapsed_time(); }

  bool is_hot(TestClient& client) {
    return client
        .run_attempt([&](Operation& operation) {
          return operation.get_attributes(directory_id_).map([](const InodeView& view) {
            return !view.is_status_leased;
          });
        })
        .value();
  }

  static proto::Status read_status(TestClient& client) {
    return client.get_attributes("/hot").value().status;
  }

  SimulatedCluster cluster_{{.site_count = 2}};
  TestClient& owner_;
  InodeId directory_id_ = 0;
  uint64_t name_count_ = 0;
};

TEST_F(HotDirectory, TwoOccasionalWritersLeaseTheStatus) {
  const std::vector<TestClient*> writers = add_writers(2);
  for (size_t round = 0; round < 20; ++round) {
    cluster_.run_for(1s);
    ASSERT_OK(writers[round % 2]->create_directory(make_path()));
    EXPECT_FALSE(is_hot(owner_));
    EXPECT_EQ(read_status(owner_).subdirectory_count(), name_count_);
  }
}

TEST_F(HotDirectory, TwoBusyWritersCreateALookedUpNameInOneRoundTrip) {
  const std::vector<TestClient*> writers = add_writers(2);
  for (size_t round = 0; round < 4; ++round) {
    ASSERT_OK(writers[round % 2]->create_directory(make_path()));
  }
  for (size_t round = 0; round < 400; ++round) {
    const std::string path = make_path();
    ASSERT_THAT(writers[round % 2]->get_attributes(path),
                FailsWith(std::errc::no_such_file_or_directory));
    const Duration start_time = get_time();
    ASSERT_OK(writers[round % 2]->create_directory(path));
    ASSERT_LT(get_time() - start_time, 3 * kRoundTrip / 2) << "round=" << round;
  }
  EXPECT_EQ(read_status(owner_).subdirectory_count(), name_count_);
}

TEST_F(HotDirectory, ManyWritersProceedInParallel) {
  std::vector<TestClient*> writers;
  for (int index = 0; index < 40; ++index) {
    writers.push_back(&add_writer(cluster_, fmt::format("/{}", index)));
    ASSERT_OK(writers.back()->get_attributes("/hot"));
  }
  for (int round = 0; round < 10; ++round) {
    std::vector<std::shared_ptr<std::optional<Result<void>>>> outcomes;
    outcomes.reserve(writers.size());
    for (TestClient* writer : writers) {
      outcomes.push_back(
          writer->start_attempt([this, name = std::to_string(++name_count_)](Operation& operation) {
            return operation.create_object(directory_id_, name, {}).map([](const InodeView&) {});
          }));
    }
    // One round trip leases the name, and one commits it.
    cluster_.run_for(round == 0 ? 6 * kRoundTrip : 5 * kRoundTrip / 2);
    for (const auto& outcome : outcomes) {
      ASSERT_TRUE(outcome->has_value()) << "round=" << round;
      ASSERT_OK(**outcome);
    }
    for (TestClient* writer : writers) {  // A close would need no third round trip.
      ASSERT_EQ(writer->get_status().saved_sequence, writer->get_status().accepted_sequence);
    }
  }
  EXPECT_THAT(owner_.list_directory("/hot").value(), SizeIs(name_count_));
  EXPECT_THAT(owner_.check_file_system()->defects, testing::IsEmpty());
}

TEST_F(HotDirectory, OnlyOneWriterCreatesAName) {
  std::vector<std::shared_ptr<std::optional<Result<void>>>> outcomes;
  for (TestClient* writer : add_writers(6)) {
    outcomes.push_back(writer->start_attempt([this](Operation& operation) {
      return operation.create_object(directory_id_, "lock", {}).map([](const InodeView&) {});
    }));
  }
  cluster_.run_for(2s);
  EXPECT_EQ(std::ranges::count_if(outcomes,
                                  [](const auto& outcome) { return outcome->value().has_value(); }),
            1);
}

TEST_F(HotDirectory, CompetingExchangesBetweenTwoShardsAllComplete) {
  std::vector<InodeId> directory_ids;
  std::vector<TestClient*> clients;
  for (const ShardId shard_id : {0, 1}) {
    const std::string path = fmt::format("/{}", shard_id);
    TestClient& creator = add_writer(cluster_, path, {.client = {.home_shard_id = shard_id}});
    ASSERT_OK(creator.create_file(path + "/x"));
    directory_ids.push_back(creator.get_attributes(path)->inode_id);
  }
  clients.reserve(6);
  for (int index = 0; index < 6; ++index) {
    clients.push_back(&cluster_.add_client());
  }
  const auto exchange_files = [&](Operation& operation) -> Result<void> {
    for (const InodeId directory_id : directory_ids) {
      RETURN_IF_ERROR(operation.get_attributes(directory_id));
      RETURN_IF_ERROR(operation.look_up_entry(directory_id, "x"));
    }
    return operation.rename_entry(directory_ids[0], "x", directory_ids[1], "x",
                                  RenameMode::kExchange);
  };
  for (int round = 0; round < 10; ++round) {
    std::vector<std::shared_ptr<std::optional<Result<void>>>> outcomes;
    for (TestClient* client : clients) {
      outcomes.push_back(client->start_attempt(exchange_files));
      cluster_.run_for(round * 3ms);
    }
    for (const auto& outcome : outcomes) {
      ASSERT_TRUE(cluster_.get_world().run_until([&] { return outcome->has_value(); }, 2s));
      ASSERT_OK(**outcome);
    }
  }
}

TEST_F(HotDirectory, CreatesDoNotStallPathWalks) {
  const std::vector<TestClient*> writers = add_writers(4);
  ASSERT_THAT(owner_.list_directory("/hot").value(), SizeIs(4));
  ASSERT_OK(writers[0]->create_directory(make_path()));  // Recalls the listing.
  ASSERT_OK(owner_.get_attributes("/hot/1"));
  ASSERT_TRUE(is_hot(owner_));
  for (size_t round = 0; round < 100; ++round) {
    ASSERT_OK(writers[round % 4]->create_directory(make_path()));
    cluster_.run_for(200ms);
    const Duration start_time = get_time();
    ASSERT_OK(owner_.run_attempt([&](client::Operation& operation) {
      return operation.get_access_attributes(directory_id_);
    }));
    ASSERT_OK(owner_.get_attributes("/hot/1"));
    ASSERT_LT(get_time() - start_time, kRoundTrip / 2) << "round=" << round;
  }
}

TEST_F(HotDirectory, AStatSeesEveryChangeThatHasReturned) {
  const std::vector<TestClient*> writers = add_writers(4);
  ASSERT_TRUE(is_hot(owner_));
  for (size_t round = 0; round < 12; ++round) {
    const int64_t previous_time_ns = read_status(owner_).modification_time_ns();
    ASSERT_OK(writers[round % 4]->create_directory(make_path()));
    const Duration start_time = get_time();
    const proto::Status status = read_status(owner_);
    EXPECT_LT(get_time() - start_time, 3 * kRoundTrip / 2);
    EXPECT_EQ(status.subdirectory_count(), name_count_);
    EXPECT_GT(status.modification_time_ns(), previous_time_ns);
  }
}

TEST_F(HotDirectory, AStatDoesNotShareARequestThatWasSentBeforeIt) {
  TestClient& writer = *add_writers(4, /*site_index=*/1).back();
  const auto count_subdirectories = [this](client::Operation& operation) {
    return operation.get_attributes(directory_id_).map([](const client::InodeView& view) {
      return view.status->subdirectory_count();
    });
  };
  ASSERT_TRUE(is_hot(owner_));
  const auto first_count = owner_.start_attempt(count_subdirectories);
  owner_.get_process().pause_process();
  ASSERT_OK(writer.create_directory(make_path()));
  const uint64_t request_count = owner_.get_status().lease_request_count;
  const auto second_count = owner_.start_attempt(count_subdirectories);
  const auto third_count = owner_.start_attempt(count_subdirectories);
  owner_.get_process().resume_process();
  cluster_.run_for(3 * kRoundTrip);
  EXPECT_EQ(*first_count, name_count_ - 1);
  EXPECT_EQ(*second_count, name_count_);
  EXPECT_EQ(*third_count, name_count_);
  EXPECT_EQ(owner_.get_status().lease_request_count, request_count + 1);
}

TEST_F(HotDirectory, AChangeReturnsOnlyOnceTheShardOfTheDirectoryHasAppliedIt) {
  add_writers(4);
  const ShardId other_shard_id =
      (get_shard_id(directory_id_) + 1) % cluster_.get_options().shard_count;
  TestClient& writer = cluster_.add_client({.client = {.home_shard_id = other_shard_id}});
  ASSERT_OK(writer.create_directory(make_path()));
  cluster_.get_network().set_message_filter(
      [](const auto&, const auto&, const proto::Message& message) {
        return !message.peer_request().has_apply();
      });
  const Sequence committed_sequence = writer.get_status().committed_sequence;
  writer.set_timeout(500ms);
  EXPECT_THAT(writer.create_directory(make_path()), FailsWith(std::errc::timed_out));
  EXPECT_GT(writer.get_status().committed_sequence, committed_sequence);
}

TEST_F(HotDirectory, AStatSeesNoPartOfARenameBetweenTwoShards) {
  const ShardId other_shard_id = 1 - get_shard_id(directory_id_);
  TestClient& mover = add_writer(cluster_, "/other", {.client = {.home_shard_id = other_shard_id}});
  TestClient& reader = cluster_.add_client({.client = {.home_shard_id = 1 - other_shard_id}});
  for (TestClient* writer : add_writers(4)) {
    ASSERT_OK(writer->create_file(fmt::format("/other/{}", ++name_count_)));
  }
  ASSERT_OK(mover.create_directory("/hot/moved"));
  ASSERT_EQ(read_status(reader).subdirectory_count(), 5);
  cluster_.get_network().set_message_filter(
      [](const auto&, const auto&, const proto::Message& message) {
        return !message.peer_request().has_apply();
      });
  mover.set_timeout(500ms);
  ASSERT_THAT(mover.rename_path("/hot/moved", "/other/moved"), FailsWith(std::errc::timed_out));
  ASSERT_EQ(reader.get_attributes("/other")->status.subdirectory_count(), 1);

  const auto source_count = reader.start_attempt([this](Operation& operation) {
    return operation.get_attributes(directory_id_).map([](const InodeView& view) {
      return view.status->subdirectory_count();
    });
  });
  cluster_.run_for(3 * kRoundTrip);
  cluster_.crash_all_servers();
  cluster_.get_network().set_message_filter({});
  cluster_.restart_all_servers();
  ASSERT_TRUE(cluster_.get_world().run_until([&] { return source_count->has_value(); }, 20s));
  EXPECT_EQ(*source_count, 4);
}

TEST_F(HotDirectory, ItsTimesChangeOnlyWithItsEntries) {
  const std::vector<TestClient*> writers = add_writers(4);
  const std::string expected_status = read_status(owner_).ShortDebugString();
  ASSERT_OK(owner_.list_directory("/hot"));
  // It recalls the listing, but changes nothing.
  EXPECT_THAT(writers[0]->create_directory("/hot/1"), FailsWith(std::errc::file_exists));
  EXPECT_EQ(read_status(owner_).ShortDebugString(), expected_status);
  cluster_.crash_all_servers();
  cluster_.restart_all_servers();
  EXPECT_EQ(read_status(owner_).ShortDebugString(), expected_status);
  cluster_.run_for(30s);
  EXPECT_EQ(read_status(owner_).ShortDebugString(), expected_status);
}

TEST_F(HotDirectory, PathWalksAloneObtainTheLeaseOnceItHasCooled) {
  add_writers(4);
  ASSERT_TRUE(is_hot(owner_));
  bool is_leased = false;
  for (int step_index = 0; step_index < 30; ++step_index) {
    cluster_.run_for(500ms);
    is_leased = owner_
                    .run_attempt([&](client::Operation& operation) {
                      return operation.get_access_attributes(directory_id_)
                          .map([](const client::InodeView& view) { return view.is_status_leased; });
                    })
                    .value();
  }
  EXPECT_TRUE(is_leased);
}

TEST_F(HotDirectory, ACutClientDoesNotUseAnOldStatus) {
  add_writers(4, /*site_index=*/1);
  ASSERT_TRUE(is_hot(owner_));
  cluster_.cut_site(0);
  owner_.set_timeout(1s);
  EXPECT_THAT(owner_.get_attributes("/hot"), FailsWith(std::errc::timed_out));
}

TEST_F(HotDirectory, AWriterSeesItsOwnChangesAlsoWhileItCools) {
  TestClient& writer = *add_writers(4).back();
  ASSERT_TRUE(is_hot(writer));
  for (int round = 0; round < 100; ++round) {
    const int64_t previous_time_ns = read_status(writer).modification_time_ns();
    ASSERT_OK(writer.create_directory(make_path()));
    const proto::Status status = read_status(writer);
    EXPECT_GT(status.modification_time_ns(), previous_time_ns);
    EXPECT_EQ(status.subdirectory_count(), name_count_);
    cluster_.run_for(round * 1ms);
  }
  EXPECT_FALSE(is_hot(writer));
}

TEST_F(HotDirectory, TheModificationTimeChangesAtOnceAfterAListing) {
  const std::vector<TestClient*> writers = add_writers(4);
  for (size_t round = 0; round < 12; ++round) {
    ASSERT_OK(owner_.list_directory("/hot"));
    const int64_t listed_time_ns = read_status(owner_).modification_time_ns();
    ASSERT_OK(writers[round % 4]->create_file(make_path()));
    EXPECT_GT(read_status(owner_).modification_time_ns(), listed_time_ns);
    EXPECT_THAT(owner_.list_directory("/hot").value(), Contains(std::to_string(name_count_)));
  }
}

TEST_F(HotDirectory, RemovalAndChmodSeeEveryAcceptedChange) {
  const std::vector<TestClient*> writers = add_writers(4);
  for (size_t index = 0; index < writers.size(); ++index) {
    ASSERT_OK(writers[index]->remove_directory(fmt::format("/hot/{}", index + 1)));
  }
  ASSERT_TRUE(is_hot(owner_));
  ASSERT_OK(writers[0]->create_file("/hot/last"));
  EXPECT_THAT(owner_.remove_directory("/hot"), FailsWith(std::errc::directory_not_empty));
  ASSERT_OK(writers[1]->unlink_file("/hot/last"));
  ASSERT_OK(writers[1]->set_attributes("/hot", {.mode = 0700, .modification_time_ns = 5}));
  EXPECT_EQ(owner_.get_attributes("/hot")->access.mode(), 0700);
  EXPECT_EQ(read_status(owner_).modification_time_ns(), 5);
  ASSERT_OK(writers[2]->remove_directory("/hot"));
  EXPECT_THAT(writers[0]->create_file("/hot/late"),
              FailsWith(std::errc::no_such_file_or_directory));
}

TEST_F(HotDirectory, ItStaysHotThroughARestartAndCoolsWhenIdle) {
  const std::vector<TestClient*> writers = add_writers(4);
  ASSERT_OK(writers[3]->create_directory(make_path()));
  cluster_.crash_all_servers();
  cluster_.restart_all_servers();
  ASSERT_OK(writers[3]->flush_mutations());
  EXPECT_TRUE(is_hot(owner_));
  for (int second = 0; second < 15; ++second) {
    cluster_.run_for(1s);
    EXPECT_EQ(read_status(owner_).subdirectory_count(), name_count_);
  }
  EXPECT_FALSE(is_hot(owner_));
}

TEST_F(HotDirectory, ACutOfficeBlocksNoOtherWriter) {
  TestClient& cut_writer = *add_writers(4, /*site_index=*/1).back();
  ASSERT_OK(cut_writer.create_file(make_path()));
  cluster_.cut_site(1);
  owner_.set_timeout(1s);
  ASSERT_OK(owner_.create_file(make_path()));
  ASSERT_OK(owner_.save_mutations());
}

}  // namespace
}  // namespace epochfs::client
