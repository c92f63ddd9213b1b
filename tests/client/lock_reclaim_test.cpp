// The reclaim of file locks by the session that follows an expired one.
#include "client/lock_fixture.h"

namespace epochfs::client {
namespace {

// The parameter says whether the holder has created the files, and so has implicit delegations.
class LockReclaim : public testing::TestWithParam<bool> {
 protected:
  LockReclaim() {
    TestClient& creator = GetParam() ? holder_ : other_;
    for (const char* path : {"/first", "/second", "/third"}) {
      file_ids_.push_back(creator.create_file(path, {}, 0666).value());
      holder_.get_client().add_reference(file_ids_.back());
    }
    EXPECT_THAT(creator.flush_mutations(), Succeeds());
    for (const char* path : {"/first", "/second", "/third"}) {
      EXPECT_THAT(other_.get_attributes(path), Succeeds());
    }
  }

  [[nodiscard]] FileLock get_lock(size_t file_index, proto::LockMode mode = kExclusive) const {
    return make_lock(file_ids_.at(file_index), file_index + 1, {0, 10, mode});
  }

  void expire_holder() {
    session_id_ = holder_.get_status().session_id;
    cluster_.cut_site(1);
    cluster_.run_for(40s);
  }

  void heal_cut() {
    cluster_.heal_all_cuts();
    cluster_.run_for(20s);
    ASSERT_NE(holder_.get_status().session_id, session_id_);
  }

  // Without a reference, `other_` also returns its delegation, which leaves no record of it.
  void lock_and_unlock(const FileLock& lock) {
    ASSERT_TRUE(try_lock(other_, lock));
    other_.get_client().unlock_file_handle(lock.target.inode_id, lock.file_handle);
    cluster_.run_for(1s);
  }

  Result<void> check_handle(uint64_t file_handle) {
    return holder_.get_client().check_handle_locks(file_handle);
  }

  SimulatedCluster cluster_{{.site_count = 2}};
  TestClient& holder_ = cluster_.add_client({.site_index = 1, .client = {.home_shard_id = 1}});
  TestClient& other_ = cluster_.add_client({.client = {.home_shard_id = 0}});
  std::vector<InodeId> file_ids_;
  SessionId session_id_ = 0;
};

TEST_P(LockReclaim, ALockSurvivesExpiriesAndRestarts) {
  ASSERT_TRUE(try_lock(holder_, get_lock(0)));
  for (int round = 0; round < 3; ++round) {
    expire_holder();
    for (ServerId server_id = 0; server_id < 3; ++server_id) {
      cluster_.get_server(server_id).crash_host(CrashKind::kPowerLoss);
    }
    cluster_.restart_all_servers();
    heal_cut();
    ASSERT_OK(check_handle(1));
  }
  EXPECT_FALSE(try_lock(other_, get_lock(0)));
  EXPECT_FALSE(try_lock(holder_, make_lock(file_ids_[0], 2, {0, 1, kShared})));
  ASSERT_OK(holder_.get_client().unlock_range(get_lock(0)));
  EXPECT_TRUE(try_lock(other_, get_lock(0)));
}

TEST_P(LockReclaim, AnAbandonedWaitDoesNotPreventIt) {
  ASSERT_TRUE(try_lock(holder_, get_lock(0)));
  other_.set_timeout(1s);
  EXPECT_THAT(run_lock(other_, get_lock(0), LockAction::kWait), FailsWith(std::errc::timed_out));
  cluster_.run_for(1s);
  expire_holder();
  heal_cut();
  ASSERT_OK(check_handle(1));
}

TEST_P(LockReclaim, AConflictingLockThatWasReleasedPreventsIt) {
  ASSERT_TRUE(try_lock(holder_, get_lock(0)));
  expire_holder();
  lock_and_unlock(get_lock(0, kShared));
  ASSERT_OK(other_.shut_down());
  heal_cut();
  EXPECT_THAT(check_handle(1), FailsWith(std::errc::io_error));
}

TEST_P(LockReclaim, ASharedLockSurvivesAnotherSharedLock) {
  ASSERT_TRUE(try_lock(holder_, get_lock(0, kShared)));
  expire_holder();
  ASSERT_TRUE(try_lock(other_, get_lock(0, kShared)));
  heal_cut();
  ASSERT_OK(check_handle(1));
  EXPECT_FALSE(try_lock(other_, get_lock(0)));
  EXPECT_FALSE(try_lock(holder_, get_lock(0)));
}

TEST_P(LockReclaim, AProcessLosesAllItsLocksOrNone) {
  for (size_t index = 0; index < 3; ++index) {
    FileLock lock = get_lock(index);
    lock.process_id = index < 2 ? 100 : 200;
    ASSERT_TRUE(try_lock(holder_, lock));
  }
  expire_holder();
  lock_and_unlock(get_lock(1));
  heal_cut();
  EXPECT_THAT(check_handle(1), FailsWith(std::errc::io_error));
  EXPECT_THAT(check_handle(2), FailsWith(std::errc::io_error));
  ASSERT_OK(check_handle(3));
  EXPECT_TRUE(try_lock(other_, get_lock(0)));
  EXPECT_TRUE(try_lock(other_, get_lock(1)));
  EXPECT_FALSE(try_lock(holder_, make_lock(file_ids_[1], 4, {0, 1, kShared})));
  EXPECT_FALSE(try_lock(other_, get_lock(2)));
}

TEST_P(LockReclaim, ADiscardedEpochPreventsIt) {
  ASSERT_TRUE(try_lock(holder_, get_lock(0)));
  ASSERT_OK(holder_.create_directory("/private"));
  ASSERT_OK(holder_.create_file("/private/saved"));
  ASSERT_OK(holder_.flush_mutations());
  cluster_.isolate_host(holder_.get_address());
  ASSERT_OK(holder_.create_file("/private/unsaved"));
  cluster_.run_for(40s);
  heal_cut();
  ASSERT_EQ(holder_.get_client().get_discard_count(), 1);
  EXPECT_THAT(check_handle(1), FailsWith(std::errc::io_error));
}

TEST_P(LockReclaim, ADiscardedStorePreventsIt) {
  ASSERT_TRUE(try_lock(holder_, get_lock(0)));
  expire_holder();
  holder_.get_client().report_lost_pages(file_ids_[1], std::nullopt);
  holder_.get_client().acknowledge_discarded_epochs();
  heal_cut();
  EXPECT_THAT(check_handle(1), FailsWith(std::errc::io_error));
}

// The second cut begins at each stage of the reclaim.
TEST_P(LockReclaim, ItContinuesAfterAnExpiryOfTheReclaimingSession) {
  ASSERT_TRUE(try_lock(holder_, get_lock(0)));
  for (Duration delay = 0ms;; delay += 5ms) {
    expire_holder();
    cluster_.heal_all_cuts();
    ASSERT_TRUE(cluster_.get_world().run_until([&] { return !check_handle(1); }, 20s));
    cluster_.run_for(delay);
    if (check_handle(1)) {
      break;
    }
    ASSERT_THAT(check_handle(1), FailsWith(kLockSuspended));
    expire_holder();
    heal_cut();
    ASSERT_OK(check_handle(1));
  }
  EXPECT_FALSE(try_lock(other_, get_lock(0)));
}

TEST_P(LockReclaim, ASuspendedLockCanBeRemovedAndDelaysLocalCalls) {
  ASSERT_TRUE(try_lock(holder_, get_lock(0)));
  expire_holder();
  cluster_.heal_all_cuts();
  ASSERT_TRUE(cluster_.get_world().run_until([&] { return !check_handle(1); }, 20s));
  ASSERT_OK(holder_.get_client().unlock_range(make_lock(file_ids_[0], 1, {0, 5})));
  EXPECT_FALSE(try_lock(holder_, make_lock(file_ids_[0], 2, {5, 6, kShared})));
  ASSERT_OK(check_handle(1));
  EXPECT_TRUE(try_lock(other_, make_lock(file_ids_[0], 2, {0, 5, kExclusive})));
}

TEST_P(LockReclaim, ARestrictedCredentialNeedsItsPermission) {
  proto::Credential credential;
  credential.set_role(proto::ROLE_CLIENT);
  credential.add_user_ids(1000);
  TestClient& restricted = cluster_.add_client({.site_index = 1, .credential = credential});
  file_ids_[1] = other_.create_file("/closed", {}, 0666).value();
  for (size_t index = 0; index < 2; ++index) {
    restricted.get_client().add_reference(file_ids_[index]);
    ASSERT_TRUE(try_lock(restricted, get_lock(index)));
  }
  expire_holder();
  ASSERT_OK(other_.set_attributes("/closed", {.mode = 0600, .user_id = 2000}));
  heal_cut();
  ASSERT_OK(restricted.get_client().check_handle_locks(1));
  EXPECT_THAT(restricted.get_client().check_handle_locks(2), FailsWith(std::errc::io_error));
}

INSTANTIATE_TEST_SUITE_P(IsCreator, LockReclaim, testing::Bool());

}  // namespace
}  // namespace epochfs::client
