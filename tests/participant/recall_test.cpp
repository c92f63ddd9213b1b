#include <gtest/gtest.h>

#include <cerrno>
#include <chrono>

#include "participant/change_recorder.h"

namespace epochfs::server {
namespace {

using std::chrono::seconds;

constexpr SessionId kHolder = make_id(3, 1);
constexpr SessionId kFirst = 11;
constexpr SessionId kSecond = 12;
constexpr KeyRange kRoot = make_object_range(kRootInodeId);
constexpr KeyRange kRootAccess = make_key_range(kRootInodeId, kAccessPosition);
constexpr KeyRange kRootStatus = make_key_range(kRootInodeId, kStatusPosition);

class Recall : public testing::Test {
 protected:
  proto::Recall take_only_recall(SessionId session_id) {
    const std::vector<proto::Recall> recalls = shard.take_recalls(session_id);
    EXPECT_EQ(recalls.size(), 1);
    return recalls.at(0);
  }

  FakeShard shard;
};

TEST_F(Recall, CoversOnlyTheConflictAndLeavesAReaderItsCopy) {
  shard.acquire_range(kHolder, kRoot, kEdgeBacked);
  const PendingReply reader = shard.send_acquire(kFirst, kRootStatus, kShared, 77);
  const proto::Recall recall = take_only_recall(kHolder);
  ASSERT_EQ(recall.limits_size(), 1);
  EXPECT_EQ(get_range(recall.limits(0)), kRootStatus);
  EXPECT_EQ(recall.limits(0).mode(), kShared);
  EXPECT_EQ(recall.priority(), 77);
  EXPECT_EQ(recall.waiter_session_id(), kFirst);
  EXPECT_FALSE(*reader);

  shard.send_release(kHolder, recall.generation());
  const proto::AcquireReply& grant = reader->value().shard().acquire();
  EXPECT_GT(grant.generation(), recall.generation());
  ASSERT_EQ(grant.objects_size(), 1);
  EXPECT_FALSE(grant.objects(0).has_access());
  EXPECT_EQ(grant.objects(0).status().version().sequence(), 1);

  const proto::AcquireReply held = shard.acquire_range(kHolder, kRoot, kShared);
  EXPECT_EQ(find_mode(held.leases(), kRootAccess.begin), kEdgeBacked);
  EXPECT_EQ(find_mode(held.leases(), kRootStatus.begin), kShared);
  EXPECT_EQ(held.objects(0).access().mode(), 0755);
}

TEST_F(Recall, CompatibleModesCauseNone) {
  shard.acquire_range(kHolder, kRoot, kShared);
  shard.acquire_range(kFirst, kRootAccess, kShared);
  EXPECT_TRUE(*shard.send_acquire(kFirst, kRootAccess, kPinned));
  EXPECT_TRUE(shard.take_recalls(kHolder).empty());
}

TEST_F(Recall, IsSharedByWaitersAndRepeatedAtOnceForAnOlderOne) {
  shard.acquire_range(kHolder, kRoot, kExclusive);
  std::vector<PendingReply> readers;
  for (SessionId session_id = 100; session_id < 300; ++session_id) {
    readers.push_back(shard.send_acquire(session_id, kRoot, kShared, session_id));
  }
  const uint64_t generation = take_only_recall(kHolder).generation();
  readers.push_back(shard.send_acquire(kFirst, kRootStatus, kShared, 5));
  const proto::Recall repeated = take_only_recall(kHolder);
  EXPECT_EQ(repeated.generation(), generation);
  EXPECT_EQ(repeated.priority(), 5);

  shard.send_release(kHolder, generation);
  for (const PendingReply& reader : readers) {
    EXPECT_TRUE(*reader);
  }
}

TEST_F(Recall, IsRepeatedUntilItIsAnswered) {
  shard.acquire_range(kHolder, kRoot, kShared);
  shard.send_acquire(kFirst, kRoot, kExclusive);
  shard.run_for(seconds(3));
  const std::vector<proto::Recall> recalls = shard.take_recalls(kHolder);
  ASSERT_EQ(recalls.size(), 4);
  shard.send_release(kHolder, recalls.back().generation());
  shard.run_for(seconds(3));
  EXPECT_TRUE(shard.take_recalls(kHolder).empty());
}

TEST_F(Recall, LaterRequestsDoNotOvertakeAWaitingWriter) {
  shard.acquire_range(kHolder, kRoot, kShared);
  const PendingReply writer = shard.send_acquire(kFirst, kRoot, kExclusive, 1);
  const PendingReply reader = shard.send_acquire(kSecond, kRoot, kShared, 2);
  EXPECT_FALSE(*reader);
  const PendingReply prefetch = shard.send_acquire(13, make_prefetch(kRootInodeId, kShared));
  EXPECT_EQ(prefetch->value().shard().acquire().leases_size(), 0);

  shard.send_release(kHolder, take_only_recall(kHolder).generation());
  EXPECT_TRUE(*writer);
  EXPECT_FALSE(*reader);
  shard.send_release(kFirst, take_only_recall(kFirst).generation());
  EXPECT_TRUE(*reader);
}

TEST_F(Recall, WaiterBehindAConflictingOneCausesNone) {
  shard.acquire_range(kHolder, kRoot, kShared);
  shard.send_acquire(kFirst, kRootStatus, kExclusive, 1);
  const PendingReply younger = shard.send_acquire(kSecond, kRoot, kExclusive, 2);
  const proto::Recall recall = take_only_recall(kHolder);
  EXPECT_EQ(get_range(recall.limits(0)), kRootStatus);
  EXPECT_EQ(recall.waiter_session_id(), kFirst);
  shard.send_release(kHolder, recall.generation());
  shard.release_recalled_leases();
  EXPECT_TRUE(*younger);
}

TEST_F(Recall, WaitersAreServedByPriorityAndNotByArrival) {
  shard.acquire_range(kHolder, kRoot, kExclusive);
  const PendingReply younger = shard.send_acquire(kFirst, kRoot, kExclusive, 9);
  const PendingReply older = shard.send_acquire(kSecond, kRoot, kExclusive, 4);
  shard.send_release(kHolder, shard.take_recalls(kHolder).at(0).generation());
  EXPECT_TRUE(*older);
  EXPECT_FALSE(*younger);
}

TEST_F(Recall, BlocksOverlappingGrantsToItsHolder) {
  shard.acquire_range(kHolder, kRoot, kExclusive);
  shard.send_acquire(kFirst, kRootStatus, kShared, 5);
  const PendingReply own = shard.send_acquire(kHolder, kRootStatus, kShared, 1);
  EXPECT_FALSE(*own);
  EXPECT_TRUE(*shard.send_acquire(kHolder, kRootAccess, kExclusive));
  shard.release_recalled_leases();
  EXPECT_EQ(find_mode(own->value().shard().acquire().leases(), kRootStatus.begin), kShared);
}

TEST_F(Recall, RepeatedReleaseDoesNotRemoveALaterGrant) {
  shard.acquire_range(kHolder, kRoot, kExclusive);
  shard.send_acquire(kFirst, kRoot, kExclusive);
  const uint64_t generation = take_only_recall(kHolder).generation();
  shard.send_release(kHolder, generation);
  shard.acquire_range(kHolder, kRoot, kExclusive);
  shard.send_release(kHolder, generation);
  EXPECT_FALSE(*shard.send_acquire(kSecond, kRoot, kShared));
}

TEST_F(Recall, RepeatedRequestReplacesTheResponder) {
  shard.acquire_range(kHolder, kRoot, kExclusive);
  const PendingReply original = shard.send_acquire(kFirst, make_acquire(kRoot, kShared), 1);
  const PendingReply repeated = shard.send_acquire(kFirst, make_acquire(kRoot, kShared), 1);
  shard.release_recalled_leases();
  EXPECT_FALSE(*original);
  EXPECT_TRUE(*repeated);
}

TEST_F(Recall, NewTermKeepsLeasesAndIgnoresReleasesOfTheOldTerm) {
  shard.acquire_range(kHolder, kRoot, kExclusive);
  shard.send_acquire(kFirst, kRoot, kShared);
  const uint64_t old_generation = take_only_recall(kHolder).generation();
  shard.start_next_term();
  const PendingReply reader = shard.send_acquire(kFirst, kRoot, kShared);
  shard.send_release(kHolder, old_generation);
  EXPECT_FALSE(*reader);
  const uint64_t generation = take_only_recall(kHolder).generation();
  EXPECT_GT(generation, old_generation);
  shard.send_release(kHolder, generation);
  EXPECT_TRUE(*reader);
}

TEST_F(Recall, OfAnEndedSessionFreesItsLeasesAndGrant) {
  shard.acquire_range(kHolder, kRoot, kEdgeBacked);
  shard.unknown_session_ids = {kHolder};
  EXPECT_TRUE(*shard.send_acquire(kFirst, kRoot, kShared));
  EXPECT_EQ(shard.ledger.ended_session_ids, std::vector{kHolder});
  EXPECT_FALSE(*shard.send_acquire(kHolder, kRoot, kShared));
  shard.end_session(kFirst);
  EXPECT_EQ(shard.count_lease_runs(kHolder) + shard.count_lease_runs(kFirst), 0);
  EXPECT_EQ(shard.count_records(RecordPrefix::kLeaseExtent), 0);
  EXPECT_EQ(shard.count_records(RecordPrefix::kEndedLeases), 0);
}

TEST_F(Recall, RevocationKeepsPinnedLeasesAndDoesNotBlockOtherReaders) {
  shard.acquire_range(kHolder, kRoot, kShared);
  shard.acquire_range(kHolder, kRootAccess, kPinned);
  const PendingReply writer = shard.send_acquire(kFirst, kRoot, kExclusive, 1);
  shard.revoke_recall(kHolder, take_only_recall(kHolder).generation());
  EXPECT_FALSE(*writer);
  const std::vector<proto::Blocker> blockers = shard.get_participant().list_blockers();
  ASSERT_EQ(blockers.size(), 1);
  EXPECT_EQ(blockers[0].waiter_session_id(), kFirst);
  EXPECT_EQ(blockers[0].holder_session_id(), kHolder);
  EXPECT_EQ(blockers[0].inode_id(), kRootInodeId);

  EXPECT_TRUE(*shard.send_acquire(kSecond, kRootAccess, kShared, 2));
  EXPECT_TRUE(*shard.send_acquire(kSecond, kRootStatus, kExclusive, 3));
  EXPECT_TRUE(shard.take_recalls(kSecond).empty());

  shard.end_session(kHolder);
  shard.release_recalled_leases();
  EXPECT_TRUE(*writer);
}

TEST_F(Recall, RevocationKeepsAPinThatWasRaisedToExclusive) {
  shard.acquire_range(kHolder, kRootAccess, kPinned);
  shard.acquire_range(kHolder, kRoot, kExclusive);
  const PendingReply writer = shard.send_acquire(kFirst, kRoot, kExclusive, 1);
  shard.revoke_recall(kHolder, take_only_recall(kHolder).generation());
  EXPECT_FALSE(*writer);

  EXPECT_TRUE(*shard.send_acquire(kSecond, kRootAccess, kShared, 2));
  EXPECT_TRUE(*shard.send_acquire(kSecond, kRootStatus, kExclusive, 3));
}

TEST_F(Recall, RevocationIsIgnoredOnceARecoveryHasValidatedAPart) {
  ChangeRecorder writer(shard, kHolder);
  writer.create_object(kRootInodeId, "file");
  proto::Credential credential;
  credential.set_may_act_as_root(true);
  EXPECT_FALSE(shard.get_participant()
                   .start_validation(kHolder, writer.take_part(), credential, true)
                   ->validate_slice(UINT64_MAX)
                   .value()
                   .has_rejection());
  shard.start_next_term();
  const PendingReply reader = shard.send_acquire(kFirst, kRoot, kShared);
  shard.revoke_recall(kHolder, take_only_recall(kHolder).generation());
  EXPECT_FALSE(*reader);
}

TEST_F(Recall, MalformedAndStaleRangesFail) {
  const auto get_error_number = [&](const KeyRange& range, LeaseMode mode) {
    return shard.send_acquire(kFirst, range, mode)->value().failure().error_number();
  };
  EXPECT_EQ(get_error_number(make_object_range(999), kShared), ESTALE);
  EXPECT_EQ(get_error_number(make_object_range(make_id(1, 1)), kShared), ESTALE);
  EXPECT_EQ(get_error_number(make_object_range(UINT64_MAX), kShared), EINVAL);
  EXPECT_EQ(get_error_number({{1, 0}, {3, 0}}, kShared), EINVAL);
  EXPECT_EQ(get_error_number({{1, 5}, {1, 5}}, kShared), EINVAL);
  EXPECT_EQ(get_error_number(kRoot, kNone), EINVAL);
  EXPECT_EQ(get_error_number(kRoot, static_cast<LeaseMode>(9)), EINVAL);
}

}  // namespace
}  // namespace epochfs::server
