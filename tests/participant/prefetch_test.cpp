#include <gtest/gtest.h>

#include <chrono>
#include <set>
#include <string>

#include "model/limits.h"
#include "model/range_map.h"
#include "participant/change_recorder.h"

namespace epochfs::server {
namespace {

constexpr SessionId kWriter = 1;
constexpr SessionId kReader = 2;
constexpr SessionId kOther = 3;

// Holds /directory/{first,second} and /last, with unused ids between them.
class Prefetch : public testing::Test {
 protected:
  Prefetch() {
    directory_id = writer.create_directory(kRootInodeId, "directory");
    first_id = writer.create_object(directory_id, "first");
    writer.write_data(first_id, 0, "content");
    writer.skip_ids(5);
    second_id = writer.create_object(directory_id, "second");
    writer.skip_ids(1);
    last_id = writer.create_object(kRootInodeId, "last");
    writer.commit_changes();
  }

  proto::AcquireReply acquire_at_once(const proto::AcquireRequest& request) {
    return shard.send_acquire(kReader, request)->value().shard().acquire();
  }

  void add_files(int file_count, const std::string& content = "") {
    for (int index = 0; index < file_count; ++index) {
      writer.write_data(writer.create_object(directory_id, std::to_string(index)), 0, content);
    }
    writer.commit_changes();
  }

  void decline_recall(const proto::Recall& recall, const KeyRange& range) {
    proto::ShardRequest request;
    request.mutable_release()->set_generation(recall.generation());
    *request.mutable_release()->add_declined() = make_lease(range, kNone);
    shard.send_request(kWriter, request);
  }

  FakeShard shard;
  ChangeRecorder writer{shard, kWriter, 100000};
  InodeId directory_id, first_id, second_id, last_id;
};

TEST_F(Prefetch, TreeOfOneWriterIsOneRangeWithAllItsRecords) {
  shard.end_session(kWriter);
  for (int repetition = 0; repetition < 2; ++repetition) {
    const proto::AcquireReply grant = acquire_at_once(make_prefetch(kRootInodeId, kShared));
    ASSERT_EQ(grant.leases_size(), 1);
    EXPECT_EQ(get_range(grant.leases(0)), (KeyRange{{kRootInodeId, 0}, {last_id + 1, 0}}));
    ASSERT_EQ(list_object_ids(grant),
              (std::vector{kRootInodeId, directory_id, first_id, second_id, last_id}));
    EXPECT_EQ(grant.objects(1).entries_size(), 2);
    EXPECT_FALSE(grant.objects(1).has_inline_data());
    EXPECT_EQ(grant.objects(2).inline_data(), "content");
    EXPECT_TRUE(grant.objects(3).has_inline_data());
  }
}

TEST_F(Prefetch, ListsChildrenBeforeTheirDescendantsAndNeverCoversAnUnlistedObject) {
  shard.end_session(kWriter);
  const proto::AcquireReply grant = acquire_at_once(make_prefetch(kRootInodeId, kShared, 7));
  EXPECT_EQ(list_object_ids(grant), (std::vector{kRootInodeId, directory_id, last_id}));
  EXPECT_EQ(find_mode(grant.leases(), {first_id, 0}), kNone);
}

TEST_F(Prefetch, TakesTheNonConflictingPartsWithoutRecalls) {
  shard.end_session(kWriter);
  shard.acquire_range(kOther, make_key_range(kRootInodeId, kAccessPosition), kPinned);
  shard.acquire_range(kOther, make_object_range(last_id), kShared);
  shard.acquire_range(kOther, make_key_range(directory_id, get_entry_position("x")), kExclusive);
  const proto::AcquireReply grant = acquire_at_once(make_prefetch(kRootInodeId, kExclusive));
  EXPECT_EQ(find_mode(grant.leases(), {kRootInodeId, kAccessPosition}), kShared);
  EXPECT_EQ(find_mode(grant.leases(), {kRootInodeId, kFirstEntryPosition}), kExclusive);
  EXPECT_EQ(find_mode(grant.leases(), {last_id, kStatusPosition}), kShared);
  EXPECT_EQ(find_mode(grant.leases(), {directory_id, kFirstEntryPosition}), kNone);
  EXPECT_EQ(list_object_ids(grant), (std::vector{kRootInodeId, directory_id, last_id}));
  EXPECT_TRUE(shard.take_recalls(kOther).empty());
}

TEST_F(Prefetch, DirectoriesOnlyPinsTheirAccessAndSharesFiles) {
  shard.end_session(kWriter);
  proto::AcquireRequest request = make_prefetch(directory_id, kEdgeBacked);
  request.mutable_prefetch()->set_is_directories_only(true);
  const proto::AcquireReply grant = acquire_at_once(request);
  EXPECT_EQ(find_mode(grant.leases(), {directory_id, kAccessPosition}), kPinned);
  EXPECT_EQ(find_mode(grant.leases(), {directory_id, kStatusPosition}), kEdgeBacked);
  EXPECT_EQ(find_mode(grant.leases(), {directory_id, get_entry_position("x")}), kEdgeBacked);
  EXPECT_EQ(find_mode(grant.leases(), {first_id, kStatusPosition}), kShared);
}

TEST_F(Prefetch, RecallsTheTreeOnceAndIncludesWhatTheHolderFlushed) {
  proto::AcquireRequest request = make_prefetch(kRootInodeId, kShared);
  request.mutable_prefetch()->mutable_speculation();
  const PendingReply pending = shard.send_acquire(kReader, request);
  const std::vector<proto::Recall> recalls = shard.take_recalls(kWriter);
  ASSERT_EQ(recalls.size(), 1);
  ASSERT_EQ(recalls[0].limits_size(), 1);
  EXPECT_EQ(get_range(recalls[0].limits(0)), (KeyRange{{kRootInodeId, 0}, {last_id + 1, 0}}));

  writer.write_data(first_id, 0, "flushed");
  writer.commit_changes();
  shard.send_release(kWriter, recalls[0].generation());
  EXPECT_EQ(pending->value().shard().acquire().objects().at(2).inline_data(), "flushed");
}

TEST_F(Prefetch, SkipsWhatTheHolderDeclines) {
  proto::AcquireRequest request = make_prefetch(kRootInodeId, kShared);
  request.mutable_prefetch()->mutable_speculation()->add_traversed_directory_ids(directory_id);
  const PendingReply pending = shard.send_acquire(kReader, request);
  const proto::Recall recall = shard.take_recalls(kWriter).at(0);
  EXPECT_EQ(recall.speculation().traversed_directory_ids().at(0), directory_id);

  decline_recall(recall, make_object_range(last_id));

  EXPECT_EQ(list_object_ids(pending->value().shard().acquire()),
            (std::vector{kRootInodeId, directory_id, first_id, second_id}));
}

TEST_F(Prefetch, AWaiterBehindASpeculativeRecallAtOnceStartsOneThatCannotBeDeclined) {
  proto::AcquireRequest request = make_prefetch(kRootInodeId, kShared);
  request.mutable_prefetch()->mutable_speculation();
  shard.send_acquire(kReader, request);
  const KeyRange range = make_object_range(last_id);
  const PendingReply pending = shard.send_acquire(kOther, make_acquire(range, kShared));
  const std::vector<proto::Recall> recalls = shard.take_recalls(kWriter);
  ASSERT_EQ(recalls.size(), 2);
  decline_recall(recalls[0], range);
  EXPECT_FALSE(*pending);

  decline_recall(recalls[1], range);

  EXPECT_EQ(list_object_ids(pending->value().shard().acquire()), std::vector{last_id});
}

TEST_F(Prefetch, SkipsWhatAnUnresponsiveHolderKeeps) {
  shard.relinquish_range(kWriter, {{kRootInodeId, 0}, {last_id, 0}});
  proto::AcquireRequest request = make_prefetch(kRootInodeId, kShared);
  request.mutable_prefetch()->mutable_speculation();
  const PendingReply pending = shard.send_acquire(kReader, request);
  EXPECT_FALSE(*pending);
  shard.run_for(std::chrono::seconds(2));
  EXPECT_EQ(list_object_ids(pending->value().shard().acquire()),
            (std::vector{kRootInodeId, directory_id, first_id, second_id}));
}

TEST_F(Prefetch, ReplySizeIsBounded) {
  add_files(8000, std::string(kMaxInlineDataBytes, 'x'));
  shard.end_session(kWriter);
  const proto::AcquireReply grant =
      acquire_at_once(make_prefetch(kRootInodeId, kShared, kMaxGrantRecordCount));
  EXPECT_GT(grant.ByteSizeLong(), 3 * kMiB);
  EXPECT_LT(grant.ByteSizeLong(), 5 * kMiB);
}

TEST_F(Prefetch, LargeDirectoryIsGrantedInPrefixesThatListEachEntryOnce) {
  add_files(40000);
  shard.end_session(kWriter);
  std::multiset<std::string> names;
  int request_count = 0;
  for (KeyRange rest = make_object_range(directory_id, kFirstEntryPosition); !rest.is_empty();
       ++request_count) {
    const proto::AcquireReply grant = acquire_at_once(make_acquire(rest, kShared));
    ASSERT_EQ(grant.leases_size(), 1);
    const KeyRange granted = get_range(grant.leases(0));
    ASSERT_EQ(granted.begin, rest.begin);
    for (const proto::Entry& entry : grant.objects().at(0).entries()) {
      ASSERT_TRUE(granted.contains(Key{directory_id, get_entry_position(entry.name())}));
      names.insert(entry.name());
    }
    rest.begin = granted.end;
  }
  EXPECT_EQ(request_count, 2);
  EXPECT_EQ(names.size(), 40002);
}

TEST_F(Prefetch, OverlappingRangesListEachEntryOnceInPositionOrder) {
  add_files(20);
  shard.end_session(kWriter);
  proto::AcquireRequest request = make_prefetch(directory_id, kShared);
  const KeyRange name_range = make_key_range(directory_id, get_entry_position("7"));
  *request.add_required() = make_lease(name_range, kExclusive);
  *request.add_desired() = make_lease(make_object_range(directory_id), kShared);
  const proto::AcquireReply grant = acquire_at_once(request);
  EXPECT_EQ(find_mode(grant.leases(), name_range.begin), kExclusive);
  const auto& entries = grant.objects().at(0).entries();
  ASSERT_EQ(entries.size(), 22);
  for (int index = 1; index < entries.size(); ++index) {
    EXPECT_LT(get_entry_position(entries[index - 1].name()),
              get_entry_position(entries[index].name()));
  }
}

TEST_F(Prefetch, FreshIdsAreNotReusedAfterTheSessionAndTheTermEnd) {
  shard.end_session(kWriter);
  shard.start_next_term();
  proto::AcquireRequest request;
  request.set_fresh_inode_count(UINT32_MAX);
  const proto::AcquireReply grant = acquire_at_once(request);
  EXPECT_EQ(grant.first_fresh_inode_id(), directory_id + 100000);
  EXPECT_EQ(grant.fresh_inode_count(), kMaxFreshInodeCount);
  EXPECT_EQ(find_mode(grant.leases(), {grant.first_fresh_inode_id(), 0}), kEdgeBacked);
}

}  // namespace
}  // namespace epochfs::server
