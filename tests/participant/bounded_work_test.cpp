#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <vector>

#include "participant/change_recorder.h"
#include "server/participant/grant_draft.h"
#include "server/participant/lease_conflicts.h"
#include "server/record_key.h"

namespace epochfs::server {
namespace {

constexpr SessionId kWriter = 1;
constexpr SessionId kHolder = 2;
constexpr SessionId kReader = 3;

// kHolder holds names all over one directory, each in its own range.
class FragmentedDirectory : public testing::Test {
 protected:
  static constexpr uint64_t kRangeCount = 500;

  void create_directory(int entry_count, LeaseMode held_mode) {
    ChangeRecorder writer(shard, kWriter);
    directory_id = writer.create_directory(kRootInodeId, "directory");
    for (int index = 0; index < entry_count; ++index) {
      writer.create_object(directory_id, std::to_string(index));
    }
    writer.commit_changes();
    shard.end_session(kWriter);
    for (uint64_t index = 0; index < kRangeCount; ++index) {
      shard.acquire_range(kHolder,
                          make_key_range(directory_id, get_entry_position(std::to_string(index))),
                          held_mode);
    }
    entries = make_object_range(directory_id, kFirstEntryPosition);
  }

  FakeShard shard{{.segment_run_count = 8, .grant_segment_count = 10}};
  InodeId directory_id = 0;
  KeyRange entries;
};

TEST_F(FragmentedDirectory, IsGrantedInPrefixesThatEachHaveEntries) {
  constexpr int kEntryCount = 150;
  create_directory(kEntryCount, kExclusive);
  std::vector<int> entry_counts;
  for (KeyRange remainder = entries; !remainder.is_empty();) {
    const proto::AcquireReply grant = shard.acquire_range(kReader, remainder, kShared);
    ASSERT_EQ(grant.leases_size(), 1);
    ASSERT_EQ(get_range(grant.leases(0)).begin, remainder.begin);
    remainder.begin = get_range(grant.leases(0)).end;
    entry_counts.push_back(grant.objects(0).entries_size());
  }
  EXPECT_EQ(entry_counts, (std::vector{64, 64, kEntryCount - 128}));
}

TEST_F(FragmentedDirectory, IsPrefetchedWithoutItsEntries) {
  create_directory(3, kShared);
  const PendingReply reply = shard.send_acquire(kReader, make_prefetch(directory_id, kShared));
  ASSERT_TRUE(*reply);
  const auto& leases = (*reply)->shard().acquire().leases();
  EXPECT_EQ(find_mode(leases, {directory_id, kAccessPosition}), kShared);
  EXPECT_EQ(find_mode(leases, entries.begin), kNone);
}

TEST_F(FragmentedDirectory, IsNotRecalledByASpeculativePrefetch) {
  create_directory(3, kExclusive);
  proto::AcquireRequest request = make_prefetch(directory_id, kShared);
  request.mutable_prefetch()->mutable_speculation();
  const PendingReply reply = shard.send_acquire(kReader, request);
  ASSERT_TRUE(*reply);
  EXPECT_EQ(find_mode((*reply)->shard().acquire().leases(), entries.begin), kNone);
  EXPECT_TRUE(shard.take_recalls(kHolder).empty());
}

TEST_F(FragmentedDirectory, IsNotReadForTheConflictsOfAnotherObject) {
  create_directory(3, kExclusive);
  // Reading the segment of the directory's last key would now abort the process.
  shard.get_records().erase_record(encode_record_key(
      RecordPrefix::kLeaseSegment, {kAllKeys.end.inode_id, kAllKeys.end.position}));
  RangeMap<LeaseMode> modes;
  modes.assign_value(make_object_range(kRootInodeId), kShared);
  const auto conflicts = find_conflicts(LeaseTable(shard.get_records(), {}), kReader, modes);
  EXPECT_TRUE(conflicts && conflicts->empty());
}

TEST_F(FragmentedDirectory, IsRecalledWithOneRange) {
  create_directory(3, kExclusive);
  const PendingReply reply = shard.send_acquire(kReader, entries, kExclusive);
  const proto::Recall recall = shard.take_recalls(kHolder).at(0);
  EXPECT_EQ(recall.limits_size(), 1);
  shard.send_release(kHolder, recall.generation());
  EXPECT_TRUE(*reply);
  EXPECT_EQ(shard.count_lease_runs(kHolder), 0);
}

// kWriter holds files whose extended attributes total twice GrantDraft::kMaxLoadedBytes.
class LargeAttributes : public testing::Test {
 protected:
  LargeAttributes() {
    constexpr uint64_t kValueBytes = 64 * kKiB;
    ChangeRecorder writer(shard, kWriter);
    request.mutable_prefetch()->clear_root_inode_ids();
    for (uint64_t index = 0; index < 2 * GrantDraft::kMaxLoadedBytes / kValueBytes; ++index) {
      last_file_id = writer.create_object(kRootInodeId, std::to_string(index));
      auto& attribute = *writer.change_access(last_file_id).add_extended_attributes();
      attribute.set_name("user.large");
      attribute.set_value(std::string(kValueBytes, 'x'));
      request.mutable_prefetch()->add_root_inode_ids(last_file_id);
    }
    writer.commit_changes();
  }

  FakeShard shard;
  proto::AcquireRequest request = make_prefetch(kRootInodeId, kShared);
  InodeId last_file_id = 0;
};

TEST_F(LargeAttributes, EndAPrefetchEvenIfTheirObjectsAreUnavailable) {
  shard.relinquish_range(kWriter, make_object_range(last_file_id));
  const proto::PeerReply reply = shard.await_acquire(kReader, request);
  ASSERT_TRUE(reply.shard().has_acquire());
  EXPECT_EQ(reply.shard().acquire().objects_size(), 0);
}

TEST_F(LargeAttributes, DoNotPutTheGrantsOfAllWaitersIntoOneTask) {
  constexpr int kWaiterCount = 10;
  *request.add_required() = make_lease(make_object_range(last_file_id), kShared);
  std::vector<PendingReply> replies(kWaiterCount);
  std::ranges::generate(replies, [&] { return shard.send_acquire(kReader, request); });
  const auto count_replies = [&] {
    return std::ranges::count_if(replies,
                                 [](const PendingReply& reply) { return reply->has_value(); });
  };
  shard.get_participant().end_session(kWriter);
  shard.get_runtime().post_task([&] { EXPECT_EQ(count_replies(), 4); });
  shard.run_for();
  EXPECT_EQ(count_replies(), kWaiterCount);
}

TEST(AcquireScheduler, ListsABoundedNumberOfBlockersForEachSession) {
  constexpr SessionId kHolderCount = 100;
  FakeShard shard;
  const KeyRange range = make_key_range(kRootInodeId, kAccessPosition);
  for (SessionId index = 1; index <= kHolderCount; ++index) {
    shard.acquire_range(kReader + index, range, kShared);
  }
  for (int index = 0; index < 10; ++index) {
    shard.send_acquire(kWriter, range, kExclusive);
  }
  shard.send_acquire(kReader, range, kExclusive);
  EXPECT_EQ(shard.get_participant().list_blockers().size(), 256 + kHolderCount);
}

}  // namespace
}  // namespace epochfs::server
