#include "fuse/coherence/cache_invalidator.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "fuse/coherence/attribute_refresher.h"
#include "fuse/coherence/outdated_sizes.h"
#include "model/range_map.h"
#include "support/simulated_world.h"

namespace epochfs::fuse {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using Verdict = InodeFences::Verdict;

constexpr InodeId kFileId = 10;
constexpr pid_t kThreadId = 77;
constexpr pid_t kOwnThreadId = 78;
constexpr Duration kNameTimeout = 15s;
constexpr Duration kShortWait = 100ms;

// Completes the notifications that take no lock, and leaves the others to the test.
class ManualNotifier final : public Notifier {
 public:
  explicit ManualNotifier(Runtime& runtime) : runtime_(runtime) {}

  void invalidate_attributes(InodeId /*inode_id*/) override {}
  void raise_size(InodeId inode_id, uint64_t /*size_bytes*/) override {
    raised_file_ids.push_back(inode_id);
  }
  void invalidate_inodes(std::vector<InodeNotification> inodes, std::vector<pid_t> thread_ids,
                         Task on_done) override {
    awaited_thread_ids = std::move(thread_ids);
    notification_count += inodes.size();
    runtime_.post_task(std::move(on_done));
  }
  void invalidate_pages(InodeId /*inode_id*/, Task on_done) override {
    blocked_jobs_.push_back(std::move(on_done));
  }
  void invalidate_names(InodeId /*parent_id*/, std::vector<NameNotification> /*names*/,
                        Task on_done) override {
    blocked_jobs_.push_back(std::move(on_done));
  }
  void prune_inodes(std::vector<InodeId> /*inode_ids*/) override {}

  void request_attributes(pid_t /*thread_id*/, InodeId /*inode_id*/, Task on_done) override {
    blocked_jobs_.push_back(std::move(on_done));
  }
  [[nodiscard]] bool is_own_thread(pid_t thread_id) const override {
    return thread_id == kOwnThreadId;
  }

  void complete_jobs() {
    for (Task& on_done : std::exchange(blocked_jobs_, {})) {
      runtime_.post_task(std::move(on_done));
    }
  }

  std::vector<pid_t> awaited_thread_ids;
  std::vector<InodeId> raised_file_ids;
  size_t notification_count = 0;

 private:
  Runtime& runtime_;
  std::vector<Task> blocked_jobs_;
};

class CacheInvalidatorTest : public testing::Test {
 protected:
  CacheInvalidatorTest() {
    cache.add_lookup(kFileId, /*is_directory=*/false);
    cache.open_file(kFileId, /*is_read_write=*/true);
    cache.record_name(kRootInodeId, "name", 0, runtime.get_time(),
                      runtime.get_time() + kNameTimeout);
  }

  void recall_object(InodeId inode_id) {
    invalidator.invalidate_ranges({make_object_range(inode_id)}, [this] { ++release_count; });
    world.run_for(kShortWait);
  }

  void raise_name_fence() {
    invalidator.add_blocked_request(0);
    recall_object(kRootInodeId);
    ASSERT_EQ(release_count, 1);
    ASSERT_TRUE(fences.has_stale_names(kRootInodeId));
  }

  void send_getattr() {
    fences.wait_for_names(kRootInodeId, kThreadId,
                          [this](Verdict verdict) { verdicts.push_back(verdict); });
    world.run_for(kShortWait);
  }
  void complete_jobs() {
    notifier.complete_jobs();
    world.run_for(kShortWait);
  }

  SimulatedWorld world{1};
  Runtime& runtime = world.add_process({.address = "client"});
  ManualNotifier notifier{runtime};
  KernelCache cache{1000};
  std::optional<SystemCall> system_call;
  InodeFences fences{runtime, [this](pid_t) { return system_call; }};
  RecentReplies recent_replies;
  CacheInvalidator invalidator{
      runtime,        notifier,
      cache,          fences,
      recent_replies, [this](InodeId inode_id) { outdated_sizes.record_recall(inode_id); }};
  bool has_pending_read = false;
  OutdatedSizes outdated_sizes{runtime, notifier, cache, invalidator,
                               [this](InodeId) { return has_pending_read; }};
  int release_count = 0;
  std::vector<Verdict> verdicts;
};

TEST_F(CacheInvalidatorTest, RecallWaitsForTheKernelWhileNoRequestIsBlocked) {
  recall_object(kRootInodeId);
  world.run_for(5s);
  EXPECT_EQ(release_count, 0);
  EXPECT_TRUE(fences.is_invalidating(kRootInodeId));
  complete_jobs();
  EXPECT_EQ(release_count, 1);
  EXPECT_FALSE(fences.is_invalidating(kRootInodeId));
  EXPECT_FALSE(fences.is_contended(kRootInodeId));
}

TEST_F(CacheInvalidatorTest, OverlappingRecallWaitsForTheEarlierOne) {
  recall_object(kRootInodeId);
  recall_object(kRootInodeId);
  EXPECT_EQ(release_count, 0);
  complete_jobs();
  EXPECT_EQ(release_count, 2);
}

TEST_F(CacheInvalidatorTest, RecallWaitsForThreadsWithAnAffectedReply) {
  recent_replies.record_reply(1, kRootInodeId, kFileId, runtime.get_time());
  recent_replies.record_reply(2, kRootInodeId, kFileId + 1, runtime.get_time());
  recent_replies.record_reply(3, kRootInodeId, kFileId, runtime.get_time());
  recent_replies.record_request(3);
  recall_object(kFileId);
  EXPECT_THAT(notifier.awaited_thread_ids, ElementsAre(1));
}

TEST_F(CacheInvalidatorTest, InvalidAttributesAreNotInvalidatedAgain) {
  cache.find_inode(kFileId)->has_attributes = true;
  recall_object(kFileId);
  recall_object(kFileId);
  EXPECT_EQ(release_count, 2);
  EXPECT_EQ(notifier.notification_count, 1);
  EXPECT_TRUE(cache.find_inode(kFileId)->has_uncertain_access);
}

TEST_F(CacheInvalidatorTest, SizeRefreshIsRepeatedIfANotificationOvertakesIt) {
  AttributeRefresher refresher(runtime, notifier, cache);
  std::vector<std::optional<uint64_t>> sizes;
  const auto record_size = [&](std::optional<uint64_t> size_bytes) { sizes.push_back(size_bytes); };
  refresher.refresh_attributes(kFileId, kThreadId, record_size);
  EXPECT_TRUE(refresher.is_refresh_request(kFileId, kOwnThreadId));
  EXPECT_FALSE(refresher.is_refresh_request(kFileId, kThreadId));
  cache.find_inode(kFileId)->has_attributes = true;
  recall_object(kFileId);
  refresher.record_reply(kFileId, kOwnThreadId, 10);
  world.run_for(kShortWait);
  refresher.record_reply(kFileId, kOwnThreadId, 20);
  complete_jobs();
  EXPECT_THAT(sizes, ElementsAre(20));
  refresher.refresh_attributes(kFileId, kThreadId, record_size);
  complete_jobs();
  EXPECT_THAT(sizes, ElementsAre(20, std::nullopt));
}

TEST_F(CacheInvalidatorTest, RecallsDoNotOvertakeARefreshWhileAWriteBackIsBlocked) {
  cache.find_inode(kFileId)->has_pages = true;
  invalidator.add_blocked_request(kFileId);
  recall_object(kFileId);
  AttributeRefresher refresher(runtime, notifier, cache);
  refresher.refresh_attributes(kFileId, kThreadId, [](std::optional<uint64_t>) {});
  recall_object(kFileId);
  EXPECT_TRUE(refresher.record_reply(kFileId, kOwnThreadId, 10));
  EXPECT_TRUE(fences.has_stale_data(kFileId));
  complete_jobs();
  EXPECT_FALSE(fences.has_stale_data(kFileId));
}

TEST_F(CacheInvalidatorTest, PathWalkWaitsUntilStaleNamesAreInvalidated) {
  raise_name_fence();
  system_call = SystemCall{SystemCallKind::kPathWalk, "stat"};
  send_getattr();
  EXPECT_THAT(verdicts, IsEmpty());
  complete_jobs();
  EXPECT_THAT(verdicts, ElementsAre(Verdict::kFenceEnded));
  EXPECT_EQ(release_count, 1);
}

TEST_F(CacheInvalidatorTest, UnknownCallerWaitsUntilStaleNamesTimeOut) {
  raise_name_fence();
  send_getattr();
  world.run_for(kNameTimeout - 1s);
  EXPECT_THAT(verdicts, IsEmpty());
  world.run_for(1s);
  EXPECT_THAT(verdicts, ElementsAre(Verdict::kFenceEnded));
}

TEST_F(CacheInvalidatorTest, DirectoryReadPassesTheFence) {
  raise_name_fence();
  system_call = SystemCall{SystemCallKind::kOutsidePathWalk, "getdents"};
  send_getattr();
  EXPECT_THAT(verdicts, ElementsAre(Verdict::kPass));
}

TEST_F(CacheInvalidatorTest, EachMutationIsRestartedAtMostOnce) {
  raise_name_fence();
  system_call = SystemCall{SystemCallKind::kEntryMutation, "mkdir"};
  send_getattr();
  send_getattr();
  EXPECT_THAT(verdicts, ElementsAre(Verdict::kRestart));
  fences.end_system_call(kThreadId);
  send_getattr();
  EXPECT_THAT(verdicts, ElementsAre(Verdict::kRestart, Verdict::kRestart));
}

TEST_F(CacheInvalidatorTest, RestartedAttributeMutationPassesTheFenceOnce) {
  raise_name_fence();
  system_call = SystemCall{SystemCallKind::kAttributeMutation, "setxattr"};
  send_getattr();
  send_getattr();
  send_getattr();
  EXPECT_THAT(verdicts, ElementsAre(Verdict::kRestart, Verdict::kPass));
}

TEST_F(CacheInvalidatorTest, FenceAlsoExpiresTheNamesThatWereNotRecalled) {
  cache.record_name(kRootInodeId, "other", 0, runtime.get_time(),
                    runtime.get_time() + kNameTimeout);
  invalidator.add_blocked_request(0);
  for (const char* name : {"name", "other"}) {
    invalidator.invalidate_ranges({make_key_range(kRootInodeId, get_entry_position(name))},
                                  [this] { ++release_count; });
    world.run_for(kShortWait);
    EXPECT_EQ(fences.has_stale_names(kRootInodeId), release_count == 1);
    complete_jobs();
  }
  EXPECT_EQ(release_count, 2);
}

TEST_F(CacheInvalidatorTest, FencedDirectoryIsContendedForALimitedTime) {
  raise_name_fence();
  complete_jobs();
  EXPECT_TRUE(fences.is_contended(kRootInodeId));
  world.run_for(1min);
  EXPECT_FALSE(fences.is_contended(kRootInodeId));
}

TEST_F(CacheInvalidatorTest, BlockedReadDelaysFurtherReadsButNotTheRecall) {
  cache.find_inode(kFileId)->has_pages = true;
  invalidator.add_blocked_request(kFileId);
  recall_object(kFileId);
  EXPECT_EQ(release_count, 1);
  ASSERT_TRUE(fences.has_stale_data(kFileId));
  bool is_fresh = false;
  fences.wait_for_data(kFileId, [&] { is_fresh = true; });
  world.run_for(1min);
  EXPECT_FALSE(is_fresh);
  complete_jobs();
  EXPECT_TRUE(is_fresh);
}

TEST_F(CacheInvalidatorTest, WriteBackIsAwaitedUnlessItsFileIsBlocked) {
  EXPECT_FALSE(invalidator.write_back_ranges({kAllKeys}, [] { FAIL(); }));
  cache.find_inode(kFileId)->has_pages = true;
  ASSERT_TRUE(invalidator.write_back_ranges({kAllKeys}, [this] { ++release_count; }));
  invalidator.add_blocked_request(0);
  world.run_for(kShortWait);
  EXPECT_EQ(release_count, 0);
  invalidator.add_blocked_request(kFileId);
  world.run_for(kShortWait);
  EXPECT_EQ(release_count, 1);
  complete_jobs();
  EXPECT_EQ(release_count, 1);
}

TEST_F(CacheInvalidatorTest, SizeIsRaisedOnlyAfterPagesAreDroppedAndReadsAreAnswered) {
  cache.find_inode(kFileId)->has_pages = true;
  recall_object(kFileId);
  EXPECT_THAT(notifier.raised_file_ids, IsEmpty());
  has_pending_read = true;
  complete_jobs();
  EXPECT_THAT(notifier.raised_file_ids, IsEmpty());
  has_pending_read = false;
  world.run_for(kShortWait);
  EXPECT_THAT(notifier.raised_file_ids, ElementsAre(kFileId));
  EXPECT_TRUE(outdated_sizes.needs_refresh(kFileId, /*is_end_of_file=*/true));
}

TEST_F(CacheInvalidatorTest, SizeOfAFileWithAWriterIsRefreshedByAReadInsteadOfRaised) {
  cache.find_inode(kFileId)->writer_count = 1;
  recall_object(kFileId);
  EXPECT_THAT(notifier.raised_file_ids, IsEmpty());
  EXPECT_TRUE(outdated_sizes.needs_refresh(kFileId, /*is_end_of_file=*/false));
}

}  // namespace
}  // namespace epochfs::fuse
