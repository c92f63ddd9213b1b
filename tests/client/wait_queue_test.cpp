#include <algorithm>
#include <array>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "client/lock_fixture.h"

namespace epochfs {
namespace {

using client::Operation;

constexpr int kOperationCount = 1000;
// A client that retried every operation after every event would need hundreds.
constexpr int kMaxAttemptsPerOperation = 10;

class ManyBlockedOperations : public testing::Test {
 protected:
  // Returns the files, each of which has its own directory.
  std::vector<InodeId> create_files(TestClient& owner, const std::string& content) {
    std::vector<InodeId> inode_ids;
    for (int index = 0; index < kOperationCount; ++index) {
      const std::string directory = fmt::format("/tree/{}", index);
      EXPECT_THAT(owner.create_directory(directory), Succeeds());
      inode_ids.push_back(owner.create_file(directory + "/file", content).value());
    }
    EXPECT_THAT(owner.flush_mutations(), Succeeds());
    return inode_ids;
  }

  // Starts `attempt` with each index, `interval` apart.
  void start_operations(TestClient& client, Duration interval,
                        const std::function<Result<void>(Operation&, int)>& attempt) {
    for (int index = 0; index < kOperationCount; ++index) {
      outcomes_.push_back(client.start_attempt([this, attempt, index](Operation& operation) {
        ++attempt_count_;
        return attempt(operation, index);
      }));
      cluster_.run_for(interval);
    }
  }

  void expect_success_after_few_attempts() {
    for (const auto& outcome : outcomes_) {
      ASSERT_TRUE(cluster_.get_world().run_until([&] { return outcome->has_value(); }));
      ASSERT_OK(**outcome);
    }
    EXPECT_GT(attempt_count_, outcomes_.size());
    EXPECT_LE(attempt_count_, outcomes_.size() * kMaxAttemptsPerOperation);
  }

  static Result<void> write_bytes(Operation& operation, InodeId inode_id, size_t size_bytes) {
    return operation.write_data(inode_id, 0, make_content(size_bytes), {}).map([](uint64_t) {});
  }

  SimulatedCluster cluster_;
  std::vector<std::shared_ptr<std::optional<Result<void>>>> outcomes_;
  size_t attempt_count_ = 0;
};

TEST_F(ManyBlockedOperations, WaitForLeasesAndSpace) {
  const std::vector<InodeId> inode_ids = create_files(add_writer(cluster_, "/tree"), "");
  start_operations(add_writer(cluster_, "/other"), 0s, [&](Operation& operation, int index) {
    return write_bytes(operation, inode_ids[index], 1);
  });
  expect_success_after_few_attempts();
}

TEST_F(ManyBlockedOperations, WaitForFileData) {
  const std::vector<InodeId> inode_ids =
      create_files(add_writer(cluster_, "/tree"), make_content(2000));
  start_operations(add_writer(cluster_, "/other"), 0s, [&](Operation& operation, int index) {
    return operation.read_data(inode_ids[index], 0, 2000).map([](const std::string&) {});
  });
  expect_success_after_few_attempts();
}

TEST_F(ManyBlockedOperations, WaitForMemory) {
  TestClient& writer = add_writer(cluster_, "/tree", {.client = {.memory_limit_bytes = 8 * kMiB}});
  const std::vector<InodeId> inode_ids = create_files(writer, "");
  start_operations(writer, 0s, [&](Operation& operation, int index) {
    return write_bytes(operation, inode_ids[index], 64 * kKiB);
  });
  expect_success_after_few_attempts();
}

TEST_F(ManyBlockedOperations, WaitForTheirOwnCommits) {
  TestClient& writer = add_writer(cluster_, "/tree");
  const std::vector<InodeId> inode_ids = create_files(writer, "");
  std::vector<bool> is_written(kOperationCount);
  start_operations(writer, 1ms, [&](Operation& operation, int index) -> Result<void> {
    if (!is_written[index]) {
      RETURN_IF_ERROR(write_bytes(operation, inode_ids[index], 1));
      is_written[index] = true;
    }
    return operation.flush_mutations();
  });
  expect_success_after_few_attempts();
}

TEST_F(ManyBlockedOperations, WaitForPendingMutations) {
  const std::vector<InodeId> file_ids = create_files(add_writer(cluster_, "/tree"), "");
  // A mkdir in another session's directory returns after its commit, and blocks the lookup.
  TestClient& writer = add_writer(cluster_, "/other");
  std::vector<InodeId> directory_ids;
  directory_ids.reserve(file_ids.size());
  for (const InodeId file_id : file_ids) {
    directory_ids.push_back(file_id - 1);
  }
  start_operations(writer, 1ms, [&](Operation& operation, int index) {
    return operation
        .create_object(directory_ids[index], "new", {.type = proto::FILE_TYPE_DIRECTORY})
        .map([](const client::InodeView&) {});
  });
  start_operations(writer, 0s, [&](Operation& operation, int index) {
    return operation.get_attributes(directory_ids[index]).map([](const client::InodeView&) {});
  });
  expect_success_after_few_attempts();
}

TEST_F(ManyBlockedOperations, WaitForOneFileLock) {
  TestClient& locker = add_writer(cluster_, "/tree");
  const InodeId inode_id = locker.create_file("/tree/file").value();
  locker.get_client().add_reference(inode_id);
  const auto make_owner_lock = [&](int index) {
    return client::make_lock(inode_id, index + 1, {.mode = client::kExclusive});
  };
  start_operations(locker, 0s, [=](Operation& operation, int index) {
    return operation.lock_range(make_owner_lock(index), client::LockAction::kWait)
        .map([](const auto&) {});
  });
  for (int index = 0; index < kOperationCount; ++index) {
    ASSERT_TRUE(outcomes_[index]->has_value());
    ASSERT_OK(locker.get_client().unlock_range(make_owner_lock(index)));
    cluster_.run_for(1ms);
  }
  expect_success_after_few_attempts();
}

TEST_F(ManyBlockedOperations, WaitForOneFileLockOfTwoClientsInTheOrderOfTheirCalls) {
  const std::array lockers = {&add_writer(cluster_, "/tree"), &add_writer(cluster_, "/other")};
  const InodeId inode_id = lockers[0]->create_file("/tree/file").value();
  const auto make_owner_lock = [&](int index) {
    return client::make_lock(inode_id, index + 1, {.mode = client::kExclusive});
  };
  for (TestClient* locker : lockers) {
    ASSERT_OK(locker->get_attributes("/tree/file"));
    locker->get_client().add_reference(inode_id);
    start_operations(*locker, 1ms, [=](Operation& operation, int index) {
      return operation.lock_range(make_owner_lock(index), client::LockAction::kWait)
          .map([](const auto&) {});
    });
  }
  for (size_t locker_index = 0; locker_index < lockers.size(); ++locker_index) {
    for (int index = 0; index < kOperationCount; ++index) {
      ASSERT_TRUE(outcomes_[(locker_index * kOperationCount) + index]->has_value()) << index;
      ASSERT_OK(lockers.at(locker_index)->get_client().unlock_range(make_owner_lock(index)));
      cluster_.run_for(300ms);
    }
  }
  expect_success_after_few_attempts();
}

TEST_F(ManyBlockedOperations, AreNotRetriedByTheRepliesToOtherOperations) {
  TestClient& owner = add_writer(cluster_, "/tree");
  const std::vector<InodeId> inode_ids = create_files(owner, "");
  TestClient& writer = add_writer(cluster_, "/other");
  cluster_.isolate_host(owner.get_address());
  start_operations(writer, 0s, [&](Operation& operation, int index) {
    return write_bytes(operation, inode_ids[index], 1);
  });
  cluster_.run_for(1s);
  const size_t earlier_attempt_count = attempt_count_;
  for (int index = 0; index < 20; ++index) {
    ASSERT_OK(writer.create_file(fmt::format("/other/{}", index), "content"));
    ASSERT_OK(writer.flush_mutations());
  }
  EXPECT_EQ(attempt_count_, earlier_attempt_count);
  cluster_.heal_all_cuts();
  expect_success_after_few_attempts();
}

TEST(LeaseRequest, ListsADirectoryAfterTheRecallOfItsOwnNames) {
  constexpr int kEntryCount = 100;
  SimulatedCluster cluster{
      {.shard_count = 1, .lease_table_options = {.segment_run_count = 4, .max_segment_count = 2}}};
  const std::array writers = {&add_writer(cluster, "/tree"), &add_writer(cluster, "/other")};
  for (int index = 0; index < kEntryCount; ++index) {
    ASSERT_OK(writers.at(index % 2)->create_file(fmt::format("/tree/{}", index)));
  }
  for (TestClient* writer : writers) {
    EXPECT_EQ(writer->list_directory("/tree").value().size(), kEntryCount);
  }
}

TEST(LeaseRequest, ReachesANameBeyondTheGrantedPrefixOfAListing) {
  constexpr int kEntryCount = 5000;
  SimulatedCluster cluster{
      {.shard_count = 1,
       .lease_table_options = {.segment_run_count = 4, .grant_segment_count = 0}}};
  TestClient& writer = add_writer(cluster, "/tree");
  std::vector<std::string> names;
  for (int index = 0; index < kEntryCount; ++index) {
    ASSERT_OK(writer.create_file("/tree/" + names.emplace_back(std::to_string(index))));
  }
  ASSERT_OK(writer.flush_mutations());
  std::ranges::sort(names, {}, [](const std::string& name) { return get_entry_position(name); });
  const InodeId directory_id = writer.get_attributes("/tree").value().inode_id;
  // In so large a directory, the first lookup of a client leases only its name.
  for (size_t index = 0; index < names.size(); index += 300) {
    ASSERT_OK(cluster.add_client().run_attempt(
        [&](Operation& operation) { return operation.look_up_entry(directory_id, names[index]); }));
  }
  TestClient& reader = cluster.add_client();
  int attempt_count = 0;
  ASSERT_OK(reader.run_attempt([&](Operation& operation) -> Result<void> {
    ++attempt_count;
    RETURN_IF_ERROR(operation.list_entries(directory_id, 0, [](const auto&) { return false; }));
    RETURN_IF_ERROR(operation.look_up_entry(directory_id, names.back()));
    return {};
  }));
  // Reaching the name through one prefix after another takes over 20 attempts.
  EXPECT_LE(attempt_count, kMaxAttemptsPerOperation);
}

}  // namespace
}  // namespace epochfs
