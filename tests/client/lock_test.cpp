#include "base/probe.h"
#include "client/lock_fixture.h"

namespace epochfs::client {
namespace {

using testing::ElementsAre;

constexpr LockRange kWholeShared{.mode = kShared};
constexpr LockRange kWholeExclusive{.mode = kExclusive};

std::shared_ptr<std::optional<LockResult>> start_lock(TestClient& client, const FileLock& lock,
                                                      LockAction action) {
  return client.start_attempt(
      [=](Operation& operation) { return operation.lock_range(lock, action); });
}

void remove_locks(TestClient& client, const FileLock& lock) {
  ASSERT_OK(client.get_client().unlock_range(lock));
}

bool is_granted(const std::shared_ptr<std::optional<LockResult>>& outcome) {
  return outcome->has_value() && !(*outcome)->value();
}

// One committed file, and clients that reference it. Their home shards differ.
class Locks : public testing::Test {
 protected:
  Locks() {
    file_id_ = creator_.create_file("/d/file").value();
    EXPECT_THAT(creator_.flush_mutations(), Succeeds());
    for (TestClient* client : {&creator_, &first_, &second_}) {
      client->get_client().add_reference(file_id_);
    }
  }

  [[nodiscard]] FileLock get_lock(const LockRange& range, uint64_t owner_id = 1) const {
    return make_lock(file_id_, owner_id, range);
  }
  [[nodiscard]] FileLock get_flock(const LockRange& range) const {
    return make_lock(file_id_, 1, range, proto::LOCK_FAMILY_FLOCK);
  }

  SimulatedCluster cluster_{{.site_count = 2}};
  TestClient& creator_ = add_writer(cluster_, "/d", {.client = {.home_shard_id = 0}});
  TestClient& first_ = cluster_.add_client({.site_index = 1, .client = {.home_shard_id = 1}});
  TestClient& second_ = cluster_.add_client({.client = {.home_shard_id = 0}});
  InodeId file_id_ = 0;
};

TEST_F(Locks, ANewFileIsLockedWithoutWaitingAndExcludesOtherClients) {
  const FileLock lock = make_lock(creator_.create_file("/d/new").value(), 1, kWholeExclusive);
  EXPECT_TRUE(is_granted(start_lock(creator_, lock, LockAction::kTry)));

  ASSERT_OK(first_.get_attributes("/d/new"));
  EXPECT_FALSE(try_lock(first_, lock));
  remove_locks(creator_, lock);
  EXPECT_TRUE(try_lock(first_, lock));
}

TEST_F(Locks, OnlyTheNewestWaitOfACycleAcrossClientsAndShardsFails) {
  const InodeId other_id = first_.create_file("/other").value();
  ASSERT_OK(first_.flush_mutations());
  const std::array clients{&creator_, &first_, &first_, &second_};
  const auto get_byte_lock = [&](uint64_t index, uint64_t owner_id) {
    return make_lock(index % 2 == 0 ? file_id_ : other_id, owner_id,
                     {index, index + 1, kExclusive});
  };
  for (uint64_t index = 0; index < clients.size(); ++index) {
    ASSERT_TRUE(try_lock(*clients.at(index), get_byte_lock(index, index)));
  }
  std::vector<std::shared_ptr<std::optional<LockResult>>> outcomes;
  outcomes.reserve(3);
  for (uint64_t index = 0; index < 3; ++index) {
    outcomes.push_back(
        start_lock(*clients.at(index), get_byte_lock(index + 1, index), LockAction::kWait));
  }
  cluster_.run_for(5s);
  EXPECT_THAT(run_lock(second_, get_byte_lock(0, 3), LockAction::kWait),
              FailsWith(std::errc::resource_deadlock_would_occur));
  for (uint64_t index = 3; index > 0; --index) {
    cluster_.run_for(2s);
    EXPECT_FALSE(outcomes[index - 1]->has_value());
    remove_locks(*clients.at(index), get_byte_lock(index, index));
    cluster_.run_for(1s);
    EXPECT_TRUE(is_granted(outcomes[index - 1]));
  }
}

TEST_F(Locks, ClientsThatWaitForEachOtherWithoutACycleOfOwnersKeepWaiting) {
  const std::array clients{&first_, &second_};
  std::vector<std::shared_ptr<std::optional<LockResult>>> outcomes;
  for (const uint64_t index : {0, 1}) {
    ASSERT_TRUE(try_lock(*clients.at(index), get_lock({index, index + 1, kExclusive}, 1)));
    ASSERT_TRUE(try_lock(*clients.at(index), get_lock({index + 2, index + 3, kExclusive}, 2)));
  }
  for (const uint64_t index : {0, 1}) {
    outcomes.push_back(start_lock(
        *clients.at(index), get_lock({1 - index, 2 - index, kExclusive}, 2), LockAction::kWait));
  }
  cluster_.run_for(10s);
  EXPECT_FALSE(outcomes[0]->has_value() || outcomes[1]->has_value());
}

TEST_F(Locks, LocalAndRemoteWaitersAreServedInTheOrderOfTheirCalls) {
  const std::array clients{&first_, &first_, &second_, &second_, &first_, &creator_, &first_};
  std::vector<std::shared_ptr<std::optional<LockResult>>> outcomes;
  for (TestClient* client : clients) {
    outcomes.push_back(
        start_lock(*client, get_lock(kWholeExclusive, outcomes.size()), LockAction::kWait));
    cluster_.run_for(1s);
  }
  for (uint64_t index = 0; index < clients.size(); ++index) {
    ASSERT_TRUE(is_granted(outcomes[index])) << "index=" << index;
    remove_locks(*clients.at(index), get_lock(kWholeExclusive, index));
    cluster_.run_for(1s);
  }
}

// Each unlock precedes the recall on behalf of the next waiter (bug 507).
TEST_F(Locks, WaitersThatUnlockAtOnceAreServedInTheOrderOfTheirCalls) {
  const std::array clients{&creator_, &first_, &second_, &first_, &creator_, &second_};
  std::vector<std::shared_ptr<std::optional<LockResult>>> outcomes;
  for (TestClient* client : clients) {
    outcomes.push_back(
        start_lock(*client, get_lock(kWholeExclusive, outcomes.size()), LockAction::kWait));
    cluster_.run_for(1s);
  }
  for (uint64_t index = 0; index < clients.size(); ++index) {
    ASSERT_TRUE(cluster_.get_world().run_until([&] { return is_granted(outcomes[index]); }, 5s))
        << "index=" << index;
    remove_locks(*clients.at(index), get_lock(kWholeExclusive, index));
  }
}

TEST_F(Locks, ACreatorThatReturnedItsDelegationMustRequestItAgain) {
  const FileLock lock = make_lock(creator_.create_file("/d/new").value(), 1, kWholeExclusive);
  ASSERT_OK(creator_.flush_mutations());
  ASSERT_TRUE(try_lock(first_, lock));
  cluster_.run_for(1s);
  ASSERT_FALSE(creator_.get_client().is_lock_target(lock.target));
  EXPECT_FALSE(try_lock(creator_, lock));
}

TEST_F(Locks, LaterLocksOfOneClientDoNotWait) {
  ASSERT_TRUE(try_lock(first_, get_lock({0, 1, kExclusive})));
  remove_locks(first_, get_lock({}));
  EXPECT_TRUE(is_granted(start_lock(first_, get_lock({5, 9, kExclusive}), LockAction::kTry)));
}

TEST_F(Locks, ABurstOfUnlocksSharesRequestsAndLosesNone) {
  constexpr uint64_t kLockCount = 200;
  const auto get_byte_lock = [&](uint64_t index) {
    return get_lock({2 * index, (2 * index) + 1, kExclusive});
  };
  for (uint64_t index = 0; index < kLockCount; ++index) {
    ASSERT_TRUE(try_lock(first_, get_byte_lock(index)));
  }
  const auto outcome = start_lock(second_, get_byte_lock(kLockCount - 1), LockAction::kWait);
  cluster_.run_for(1s);
  const uint64_t initial_count = get_probe_counter("locks.request_deferred");
  for (uint64_t index = 0; index < kLockCount; ++index) {
    remove_locks(first_, get_byte_lock(index));
    cluster_.run_for(10us);
  }
  EXPECT_GT(get_probe_counter("locks.request_deferred") - initial_count, kLockCount / 4);
  cluster_.run_for(500ms);
  EXPECT_TRUE(is_granted(outcome));
}

TEST_F(Locks, ReadersOnSeveralClientsDoNotRecallEachOther) {
  for (TestClient* client : {&first_, &second_, &creator_}) {
    ASSERT_TRUE(try_lock(*client, get_lock({0, 1, kShared})));
    remove_locks(*client, get_lock({}));
  }
  for (TestClient* client : {&first_, &second_, &creator_}) {
    ASSERT_TRUE(try_lock(*client, get_lock({0, 1, kShared})));
  }
  for (TestClient* client : {&first_, &second_, &creator_}) {
    EXPECT_TRUE(is_granted(start_lock(*client, get_lock(kWholeShared), LockAction::kTry)));
  }
}

TEST_F(Locks, OnlyOverlappingRangesOfOneFamilyConflict) {
  ASSERT_TRUE(try_lock(first_, get_lock({10, 20, kExclusive})));
  EXPECT_TRUE(try_lock(second_, get_lock({0, 10, kExclusive})));
  EXPECT_TRUE(try_lock(second_, get_lock({20, kMaxLockOffset, kExclusive})));
  EXPECT_TRUE(try_lock(second_, get_flock(kWholeExclusive)));
  EXPECT_FALSE(try_lock(second_, get_lock({19, 20, kShared})));
}

TEST_F(Locks, ATestReportsTheConflictAndSetsNoLock) {
  ASSERT_TRUE(try_lock(first_, get_lock({10, 20, kShared})));
  const auto conflict = run_lock(second_, get_lock({15, 16, kExclusive}), LockAction::kTest);
  EXPECT_EQ(conflict.value().value().range, (LockRange{10, 20, kShared}));
  EXPECT_FALSE(run_lock(second_, get_lock({30, 40, kExclusive}), LockAction::kTest).value());
  EXPECT_TRUE(try_lock(first_, get_lock(kWholeExclusive)));
}

TEST_F(Locks, ARemoteWaiterPrecedesALaterLocalWaiter) {
  ASSERT_TRUE(try_lock(first_, get_lock(kWholeExclusive)));
  const auto remote = start_lock(second_, get_lock(kWholeExclusive), LockAction::kWait);
  cluster_.run_for(1s);
  const auto local = start_lock(first_, get_lock(kWholeExclusive, 2), LockAction::kWait);
  remove_locks(first_, get_lock({}));
  cluster_.run_for(1s);
  EXPECT_TRUE(is_granted(remote));
  EXPECT_FALSE(local->has_value());

  second_.get_client().unlock_file_handle(file_id_, 1);
  cluster_.run_for(1s);
  EXPECT_TRUE(is_granted(local));
}

TEST_F(Locks, ALongHeldLockDisturbsNeitherItsSessionNorReads) {
  ASSERT_TRUE(try_lock(first_, get_lock(kWholeExclusive)));
  const auto waiter = start_lock(second_, get_lock(kWholeShared), LockAction::kWait);
  cluster_.run_for(100s);
  ASSERT_OK(first_.write_file("/d/file", 0, "content"));
  EXPECT_EQ(second_.read_file("/d/file"), "content");
  EXPECT_FALSE(first_.get_client().has_lost_lock(1));
  EXPECT_FALSE(waiter->has_value());

  ASSERT_TRUE(try_lock(first_, get_lock(kWholeShared)));
  cluster_.run_for(1s);
  EXPECT_TRUE(is_granted(waiter));
}

TEST_F(Locks, TwoFlockConversionsDoNotDeadlock) {
  ASSERT_TRUE(try_lock(first_, get_flock(kWholeShared)));
  ASSERT_TRUE(try_lock(second_, get_flock(kWholeShared)));
  const auto first_outcome = start_lock(first_, get_flock(kWholeExclusive), LockAction::kWait);
  const auto second_outcome = start_lock(second_, get_flock(kWholeExclusive), LockAction::kWait);
  cluster_.run_for(1s);
  EXPECT_NE(is_granted(first_outcome), is_granted(second_outcome));
}

TEST_F(Locks, ACancelledWaiterHoldsNothing) {
  ASSERT_TRUE(try_lock(first_, get_lock(kWholeExclusive)));
  second_.set_timeout(1s);
  EXPECT_THAT(run_lock(second_, get_lock(kWholeExclusive), LockAction::kWait),
              FailsWith(std::errc::timed_out));
  remove_locks(first_, get_lock({}));
  EXPECT_TRUE(try_lock(creator_, get_lock(kWholeExclusive)));
}

TEST_F(Locks, WaitersBehindACancelledWaiterAreGranted) {
  ASSERT_TRUE(try_lock(first_, get_lock(kWholeExclusive)));
  const Client::OperationId operation_id =
      second_.get_client().run_operation([&](Operation& operation) {
        std::ignore = operation.lock_range(get_lock(kWholeShared), LockAction::kWait);
      });
  cluster_.run_for(1s);
  const auto next_waiter = start_lock(second_, get_lock(kWholeShared, 2), LockAction::kWait);
  const auto last_waiter = start_lock(second_, get_lock(kWholeShared, 3), LockAction::kWait);
  cluster_.run_for(1s);
  ASSERT_TRUE(second_.get_client().cancel_operation(operation_id));
  cluster_.run_for(1s);
  EXPECT_FALSE(next_waiter->has_value());
  remove_locks(first_, get_lock({}));
  cluster_.run_for(1s);
  EXPECT_TRUE(is_granted(next_waiter));
  EXPECT_TRUE(is_granted(last_waiter));
}

TEST_F(Locks, LocksAndWaitersSurviveARestartOfAllServers) {
  const FileLock new_lock = make_lock(creator_.create_file("/d/new").value(), 1, kWholeExclusive);
  ASSERT_TRUE(try_lock(creator_, new_lock));
  ASSERT_OK(creator_.flush_mutations());
  ASSERT_TRUE(try_lock(first_, get_lock(kWholeExclusive)));
  const auto waiter = start_lock(second_, get_lock(kWholeExclusive), LockAction::kWait);
  cluster_.run_for(1s);
  cluster_.crash_all_servers();
  cluster_.restart_all_servers();

  EXPECT_FALSE(try_lock(second_, new_lock));
  EXPECT_FALSE(try_lock(creator_, get_lock(kWholeShared)));
  EXPECT_FALSE(waiter->has_value());
  remove_locks(first_, get_lock({}));
  cluster_.run_for(5s);
  EXPECT_TRUE(is_granted(waiter));
}

TEST_F(Locks, TheEndOfASessionFreesItsLocks) {
  ASSERT_TRUE(try_lock(first_, get_lock(kWholeExclusive)));
  ASSERT_OK(first_.shut_down());
  ASSERT_TRUE(try_lock(second_, get_lock(kWholeExclusive)));
  second_.crash_client();
  EXPECT_TRUE(try_lock(creator_, get_lock(kWholeExclusive)));
}

TEST_F(Locks, AnOfficeCutFreesItsLocksAndReportsThemLost) {
  ASSERT_OK(first_.create_file("/d/saved"));
  ASSERT_OK(first_.flush_mutations());
  ASSERT_TRUE(try_lock(first_, get_lock({0, 1, kExclusive}, 1)));
  ASSERT_TRUE(try_lock(first_, get_lock({1, 2, kExclusive}, 2)));
  remove_locks(first_, get_lock({}, 2));
  cluster_.cut_site(1);
  EXPECT_FALSE(run_lock(second_, get_lock(kWholeExclusive), LockAction::kWait).value());
  const auto stale = start_lock(first_, get_lock({1, 2, kExclusive}, 2), LockAction::kTry);
  EXPECT_FALSE(stale->has_value());

  cluster_.heal_all_cuts();
  cluster_.run_for(30s);
  EXPECT_TRUE(stale->value().value());
  EXPECT_TRUE(first_.get_client().has_lost_lock(1));
  EXPECT_FALSE(first_.get_client().has_lost_lock(2));
  first_.get_client().unlock_file_handle(file_id_, 1);
  EXPECT_FALSE(first_.get_client().has_lost_lock(1));
}

TEST_F(Locks, DroppingTheLastReferenceReturnsTheDelegation) {
  ASSERT_OK(creator_.shut_down());
  const FileLock lock = get_lock(kWholeExclusive);
  ASSERT_TRUE(try_lock(first_, lock));
  remove_locks(first_, lock);
  first_.get_client().drop_references(file_id_, 1);
  cluster_.run_for(1s);
  EXPECT_FALSE(first_.get_client().is_lock_target(lock.target));

  first_.crash_client();
  second_.set_timeout(1s);
  EXPECT_TRUE(try_lock(second_, lock));
}

TEST_F(Locks, ACredentialLocksOnlyWhatItMayReadOrWrite) {
  const InodeId private_id = creator_.create_file("/d/private", {}, 0600).value();
  ASSERT_OK(creator_.flush_mutations());
  proto::Credential credential;
  credential.set_role(proto::ROLE_CLIENT);
  credential.add_user_ids(1000);
  TestClient& restricted = cluster_.add_client({.credential = credential});
  EXPECT_THAT(run_lock(restricted, make_lock(private_id, 1, kWholeShared)),
              FailsWith(std::errc::no_lock_available));
  EXPECT_TRUE(try_lock(restricted, get_flock(kWholeExclusive)));
}

FileLock make_execution_lock(InodeId inode_id, uint64_t owner_id, const LockRange& range) {
  return make_lock(inode_id, owner_id, range, proto::LOCK_FAMILY_EXECUTION);
}

TEST_F(Locks, ExecutionLocksConflictOnlyBetweenClients) {
  EXPECT_TRUE(try_lock(first_, make_execution_lock(file_id_, 1, kWholeShared)));
  EXPECT_FALSE(try_lock(second_, make_execution_lock(file_id_, 2, {7, 8, kExclusive})));
  EXPECT_TRUE(try_lock(first_, make_execution_lock(file_id_, 2, {5, 6, kExclusive})));
}

TEST_F(Locks, ACredentialThatMayOnlyReadCannotPreventAnExecution) {
  const InodeId program_id = creator_.create_file("/d/program", {}, 0755).value();
  ASSERT_OK(creator_.flush_mutations());
  proto::Credential credential;
  credential.set_role(proto::ROLE_CLIENT);
  credential.add_user_ids(1000);
  TestClient& restricted = cluster_.add_client({.credential = credential});
  EXPECT_THAT(run_lock(restricted, make_execution_lock(program_id, 1, {5, 6, kExclusive})),
              FailsWith(std::errc::permission_denied));
  EXPECT_TRUE(try_lock(restricted, make_execution_lock(program_id, 2, kWholeShared)));
}

TEST_F(Locks, AShardRefusesInvalidRangesAndAbsentFiles) {
  for (const LockRange& range : {LockRange{1, kMaxLockOffset + 1, kShared},
                                 LockRange{0, 1, static_cast<proto::LockMode>(3)}}) {
    EXPECT_THAT(run_lock(first_, get_lock(range)), FailsWith(std::errc::invalid_argument));
  }
  EXPECT_THAT(run_lock(first_, make_lock(file_id_ + 1, 1, kWholeShared)),
              FailsWith(static_cast<std::errc>(ESTALE)));
}

std::vector<LockRange> list_ranges(const LocalLocks& locks) {
  std::vector<LockRange> ranges;
  for (const FileLock& lock : locks.get_locks()) {
    ranges.push_back(lock.range);
  }
  std::ranges::sort(ranges, {}, &LockRange::begin_offset);
  return ranges;
}

TEST(LocalLocks, TheLocksOfOneOwnerSplitAndMerge) {
  LocalLocks locks;
  EXPECT_EQ(locks.assign_lock(make_lock(1, 1, {0, 10, kExclusive})), false);
  EXPECT_EQ(locks.assign_lock(make_lock(1, 1, {10, 30, kExclusive})), false);
  EXPECT_EQ(locks.assign_lock(make_lock(1, 1, {5, 8, kShared})), true);
  EXPECT_EQ(locks.assign_lock(make_lock(1, 1, {7, 9})), true);
  EXPECT_THAT(list_ranges(locks), ElementsAre(LockRange{0, 5, kExclusive}, LockRange{5, 7, kShared},
                                              LockRange{9, 30, kExclusive}));
}

TEST(LocalLocks, TheNumberOfLocksIsLimited) {
  LocalLocks locks;
  for (uint64_t index = 0; index < LocalLocks::kMaxLockCount; ++index) {
    ASSERT_OK(locks.assign_lock(make_lock(1, 1, {index * 4, (index * 4) + 3, kShared})));
  }
  EXPECT_THAT(locks.assign_lock(make_lock(1, 2, kWholeShared)),
              FailsWith(std::errc::no_lock_available));
  EXPECT_THAT(locks.assign_lock(make_lock(1, 1, {1, 2})), FailsWith(std::errc::no_lock_available));
  EXPECT_EQ(locks.assign_lock(make_lock(1, 1, {})), true);
}

}  // namespace
}  // namespace epochfs::client
