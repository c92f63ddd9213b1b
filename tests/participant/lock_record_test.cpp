#include <gtest/gtest.h>

#include <string>

#include "model/lock_ranges.h"
#include "participant/change_recorder.h"
#include "server/locks/lock_retention.h"

namespace epochfs::server {
namespace {

constexpr SessionId kCreator = 1;
constexpr SessionId kHolder = 2;
constexpr SessionId kClaimant = 3;
constexpr int kFileCount = 3000;

// kHolder has a delegation for each of many files.
class LockRecords : public testing::Test {
 protected:
  LockRecords() {
    ChangeRecorder creator(shard, kCreator);
    for (int index = 0; index < kFileCount; ++index) {
      last_file_id = creator.create_object(kRootInodeId, std::to_string(index));
    }
    creator.commit_changes();
    shard.end_session(kCreator);
    for (int index = 0; index < kFileCount; ++index) {
      EXPECT_TRUE(*claim_file(kHolder, last_file_id - index));
    }
  }

  PendingReply claim_file(SessionId session_id, InodeId inode_id) {
    proto::ShardRequest request;
    proto::LockRequest& lock = *request.mutable_lock();
    *lock.mutable_target() = encode_lock_target({inode_id, proto::LOCK_FAMILY_FLOCK});
    lock.set_request_number(1);
    proto::LockClaim& claim = *lock.add_claims();
    claim.set_claim_id(1);
    claim.set_is_blocking(true);
    *claim.mutable_range() = encode_lock_range({.mode = proto::LOCK_MODE_EXCLUSIVE});
    return shard.send_request(session_id, request);
  }

  proto::ReclaimOutcome reclaim_file(InodeId inode_id) {
    proto::ShardRequest request;
    proto::LockRequest& lock = *request.mutable_lock();
    *lock.mutable_target() = encode_lock_target({inode_id, proto::LOCK_FAMILY_FLOCK});
    lock.set_request_number(1);
    lock.add_previous_session_ids(kHolder);
    *lock.add_retained() = encode_lock_range({.mode = proto::LOCK_MODE_EXCLUSIVE});
    return shard.send_request(kClaimant, request)->value().shard().lock().reclaim_outcome();
  }

  FakeShard shard;
  InodeId last_file_id = 0;
};

TEST_F(LockRecords, StayInForceUnderTheNextLeader) {
  shard.start_next_term();
  const PendingReply reply = claim_file(kClaimant, last_file_id);
  EXPECT_FALSE(*reply);
  EXPECT_EQ(shard.count_records(RecordPrefix::kLockDelegation), kFileCount);
  shard.end_session(kHolder);
  EXPECT_TRUE(*reply);
  EXPECT_EQ(shard.count_records(RecordPrefix::kLockDelegation), 1);
}

TEST_F(LockRecords, OfAnEndedSessionAreErasedByTheNextLeader) {
  shard.get_participant().end_session(kHolder);
  shard.get_participant().end_lock_retention(kHolder);
  shard.start_next_term();
  EXPECT_EQ(shard.count_records(RecordPrefix::kLockDelegation), kFileCount);
  shard.run_for();
  EXPECT_EQ(shard.count_records(RecordPrefix::kLockDelegation), 0);
  EXPECT_EQ(shard.count_records(RecordPrefix::kLockCreator), 0);
}

TEST_F(LockRecords, AreReclaimableOnlyFromTheEndOfTheSessionUntilTheirCollection) {
  EXPECT_EQ(reclaim_file(last_file_id), proto::RECLAIM_UNDECIDED);
  shard.get_participant().end_session(kHolder);
  shard.start_next_term();
  shard.run_for();
  EXPECT_EQ(reclaim_file(last_file_id), proto::RECLAIM_GRANTED);
  shard.run_for(kLockRetentionDuration + std::chrono::seconds(1));
  shard.start_next_term();
  shard.run_for();
  EXPECT_EQ(shard.count_records(RecordPrefix::kLockDelegation), 1);
  EXPECT_EQ(shard.count_records(RecordPrefix::kLockRetention), 0);
  EXPECT_EQ(reclaim_file(last_file_id), proto::RECLAIM_GRANTED);
  EXPECT_EQ(reclaim_file(last_file_id - 1), proto::RECLAIM_REFUSED);
}

}  // namespace
}  // namespace epochfs::server
