#include <gtest/gtest.h>

#include <algorithm>
#include <cerrno>
#include <map>
#include <string>
#include <utility>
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

  explicit FragmentedDirectory(size_t max_segment_count = LeaseTableOptions{}.max_segment_count)
      : shard({.segment_run_count = 8,
               .step_segment_count = 4,
               .grant_segment_count = 10,
               .max_segment_count = max_segment_count}) {}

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

  FakeShard shard;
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

// The names of kHolder span more segments than one task may visit.
class OverlyFragmentedDirectory : public FragmentedDirectory {
 protected:
  OverlyFragmentedDirectory() : FragmentedDirectory(20) {}
};

TEST_F(OverlyFragmentedDirectory, IsListedAfterItsSharedNamesAreRecalled) {
  create_directory(3, kShared);
  const PendingReply reply = shard.send_acquire(kReader, entries, kShared);
  EXPECT_FALSE(*reply);
  shard.release_recalled_leases();
  ASSERT_TRUE(*reply);
  EXPECT_EQ((*reply)->shard().acquire().objects(0).entries_size(), 3);
  EXPECT_EQ(shard.count_lease_runs(kHolder), 0);
  EXPECT_LT(shard.count_records(RecordPrefix::kLeaseSegment), 5);
}

TEST_F(OverlyFragmentedDirectory, IsListedByTheHolderOfItsNames) {
  create_directory(3, kExclusive);
  const proto::AcquireReply grant = shard.acquire_range(kHolder, entries, kShared);
  EXPECT_EQ(grant.leases_size(), 1);
  EXPECT_EQ(grant.objects(0).entries_size(), 3);
}

TEST_F(OverlyFragmentedDirectory, IsListedAfterTheNamesOfAnEndedSessionAreErased) {
  create_directory(3, kShared);
  shard.get_participant().end_session(kHolder);
  const PendingReply reply = shard.send_acquire(kReader, entries, kShared);
  EXPECT_FALSE(*reply);
  shard.run_for(std::chrono::seconds(1));
  EXPECT_TRUE(*reply);
}

TEST_F(OverlyFragmentedDirectory, IsRevokedInSteps) {
  create_directory(3, kShared);
  const PendingReply reply = shard.send_acquire(kReader, entries, kExclusive);
  for (size_t run_count = kRangeCount; !*reply;) {
    shard.revoke_recall(kHolder, shard.take_recalls(kHolder).at(0).generation());
    const size_t earlier_run_count = std::exchange(run_count, shard.count_lease_runs(kHolder));
    ASSERT_LT(earlier_run_count - run_count, kRangeCount / 4);
  }
  EXPECT_EQ(shard.count_lease_runs(kHolder), 0);
}

TEST_F(OverlyFragmentedDirectory, ReportsTheHoldersOfItsAttributesAndFirstNames) {
  create_directory(3, kShared);
  shard.acquire_range(kReader, make_key_range(directory_id, kAccessPosition), kShared);
  uint64_t last_position = 0;
  for (uint64_t index = 0; index < kRangeCount; ++index) {
    last_position = std::max(last_position, get_entry_position(std::to_string(index)));
  }
  shard.acquire_range(kReader + 1, make_key_range(directory_id, last_position), kShared);
  proto::PathQuery query;
  query.set_inode_id(directory_id);
  const proto::PathReport report = shard.get_participant().report_path(query);
  ASSERT_EQ(report.holders_size(), 2);
  EXPECT_EQ(report.holders(0).session_id(), kHolder);
  EXPECT_EQ(report.holders(1).session_id(), kReader);
}

TEST(SearchOnlyDirectory, LookupSucceedsWithMoreLeasedNamesThanOneWalkVisits) {
  FakeShard shard{{.segment_run_count = 8, .max_segment_count = 2}};
  shard.credentials[kReader].add_user_ids(100);
  ChangeRecorder writer(shard, kWriter);
  writer.change_access(kRootInodeId).set_mode(0711);
  std::map<uint64_t, InodeId> file_ids_by_position;
  for (int index = 0; index < 100; ++index) {
    const std::string name = std::to_string(index);
    file_ids_by_position[get_entry_position(name)] = writer.create_object(kRootInodeId, name);
  }
  writer.commit_changes();
  shard.end_session(kWriter);
  for (const auto& [position, file_id] : file_ids_by_position) {
    shard.acquire_range(kReader, make_key_range(kRootInodeId, position), kShared);
  }
  const auto& [last_position, last_file_id] = *file_ids_by_position.rbegin();
  proto::AcquireRequest request =
      make_acquire(make_key_range(last_file_id, kAccessPosition), kShared);
  EXPECT_EQ(shard.await_acquire(kReader, request).failure().error_number(), EACCES);
  const proto::Lease name = make_lease(make_key_range(kRootInodeId, last_position), kShared);

  // The shard of a child asks with a hint.
  proto::SearchCheckRequest check;
  check.set_session_id(kReader);
  *check.mutable_credential() = shard.credentials[kReader];
  check.add_required_directory_ids(kRootInodeId);
  *check.add_entry_hints() = name;
  proto::PeerReply answer;
  shard.get_participant().handle_search_check(
      check, [&](proto::PeerReply reply) { answer = std::move(reply); });
  ASSERT_EQ(answer.search_check().directories_size(), 1);
  EXPECT_EQ(
      std::ranges::count(answer.search_check().directories(0).named_child_ids(), last_file_id), 1);

  *request.add_required() = name;
  EXPECT_TRUE(shard.await_acquire(kReader, request).shard().has_acquire());
}

// Returns the directories of a new path, outermost first. Each has an attribute of `value_bytes`.
// Only group 0 may search the first.
std::vector<InodeId> create_nested_directories(FakeShard& shard, uint32_t depth,
                                               size_t value_bytes) {
  std::vector<InodeId> directory_ids;
  ChangeRecorder writer(shard, kWriter, depth);
  for (InodeId inode_id = kRootInodeId; directory_ids.size() < depth;) {
    inode_id = directory_ids.emplace_back(writer.create_directory(inode_id, "directory"));
    writer.change_access(inode_id).set_mode(directory_ids.size() == 1 ? 0750 : 0755);
    auto& attribute = *writer.change_access(inode_id).add_extended_attributes();
    attribute.set_name("user.large");
    attribute.set_value(std::string(value_bytes, 'x'));
    writer.commit_changes();
  }
  return directory_ids;
}

TEST(DeepDirectory, IsCheckedForARestrictedCredentialBeyondTheLimitOfOneWalk) {
  FakeShard shard;
  shard.credentials[kReader].add_user_ids(100);
  shard.credentials[kReader].add_group_ids(0);
  const std::vector<InodeId> directory_ids = create_nested_directories(shard, 520, 64 * kKiB);
  shard.end_session(kWriter);
  const auto get_error_number = [&](InodeId inode_id) {
    const auto request = make_acquire(make_key_range(inode_id, kAccessPosition), kShared);
    return shard.await_acquire(kReader, request).failure().error_number();
  };
  EXPECT_EQ(get_error_number(directory_ids[500]), 0);
  EXPECT_EQ(get_error_number(directory_ids.back()), 0);

  shard.credentials[kReader].clear_group_ids();
  EXPECT_EQ(get_error_number(directory_ids.back()), EACCES);
}

TEST(DeepDirectory, HasItsAncestorsListedInParts) {
  constexpr int kDepth = 4100;
  FakeShard shard;
  proto::AncestorRequest request;
  request.set_session_id(kWriter);
  request.add_directory_ids(create_nested_directories(shard, kDepth, 1).back());
  std::vector<int> link_counts;
  while (request.directory_ids(0) != kRootInodeId) {
    const proto::AncestorReply reply = shard.get_participant().list_ancestors(request);
    ASSERT_NE(link_counts.emplace_back(reply.links_size()), 0);
    request.set_directory_ids(0, reply.links().rbegin()->parent_id());
  }
  EXPECT_EQ(link_counts, (std::vector{4096, kDepth - 4096}));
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
