#include "fuse/coherence/kernel_cache.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "model/range_map.h"

namespace epochfs::fuse {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::UnorderedElementsAre;

constexpr InodeId kFileId = 10;
constexpr InodeId kDirectoryId = 11;
constexpr uint64_t kMaxNameCount = 1000;
constexpr TimePoint kNow{100s};
constexpr TimePoint kExpiryTime{110s};

KeyRange make_name_range(InodeId parent_id, std::string_view name) {
  return make_key_range(parent_id, get_entry_position(name));
}

class KernelCacheTest : public testing::Test {
 protected:
  KernelCacheTest() {
    cache.add_lookup(kFileId, /*is_directory=*/false);
    cache.add_lookup(kDirectoryId, /*is_directory=*/true);
    cache.record_name(kRootInodeId, "file", kFileId, kNow, kExpiryTime);
    cache.record_name(kRootInodeId, "directory", kDirectoryId, kNow, kExpiryTime);
    cache.record_name(kRootInodeId, "absent", 0, kNow, kExpiryTime);
  }

  std::vector<NameNotification> take_live_names(const KeyRange& range, InodeId parent_id) {
    return cache.take_stale_state({range}, kNow).live_names[parent_id].names;
  }

  KernelCache cache{kMaxNameCount};
};

TEST_F(KernelCacheTest, InodeIsForgottenWithItsLastLookup) {
  EXPECT_FALSE(cache.add_lookup(kFileId, false));
  EXPECT_FALSE(cache.drop_lookups(kFileId, 1));
  EXPECT_TRUE(cache.drop_lookups(kFileId, 1));
  EXPECT_FALSE(cache.drop_lookups(kFileId, 1));
  EXPECT_FALSE(cache.drop_lookups(kRootInodeId, 5));
  EXPECT_EQ(cache.get_inode_count(), 2);
}

TEST_F(KernelCacheTest, StatusKeyOfDirectoryAffectsOnlyItsAttributes) {
  const StaleState state =
      cache.take_stale_state({make_key_range(kRootInodeId, kStatusPosition)}, kNow);
  EXPECT_THAT(state.inodes, ElementsAre(InodeNotification{kRootInodeId, false}));
  EXPECT_THAT(state.live_names, IsEmpty());
}

TEST_F(KernelCacheTest, EntryKeyAffectsItsNameAndTheListing) {
  StaleState state = cache.take_stale_state({make_name_range(kRootInodeId, "absent")}, kNow);
  EXPECT_THAT(state.inodes, ElementsAre(InodeNotification{kRootInodeId, true}));
  EXPECT_THAT(state.live_names[kRootInodeId].names, ElementsAre(NameNotification{"absent", true}));
  EXPECT_EQ(state.live_names[kRootInodeId].expiry_time, kExpiryTime);
  EXPECT_EQ(cache.get_name_count(), 2);
}

TEST_F(KernelCacheTest, OnlyNamesOfIdleFilesAreDropped) {
  EXPECT_THAT(
      take_live_names(kAllKeys, kRootInodeId),
      UnorderedElementsAre(NameNotification{"file", false}, NameNotification{"directory", true},
                           NameNotification{"absent", true}));
}

TEST_F(KernelCacheTest, RecalledNameOfOpenFileIsDroppedOnClose) {
  cache.open_file(kFileId, false);
  EXPECT_THAT(take_live_names(make_name_range(kRootInodeId, "file"), kRootInodeId),
              ElementsAre(NameNotification{"file", true}));
  EXPECT_FALSE(cache.has_unused_names());
  cache.close_file(kFileId, false);
  EXPECT_THAT(cache.take_unused_names(),
              ElementsAre(Pair(kRootInodeId, ElementsAre(NameNotification{"file", false}))));
}

TEST_F(KernelCacheTest, ExpiredNamesDoNotDelayARecall) {
  EXPECT_THAT(cache.take_stale_state({kAllKeys}, kExpiryTime).live_names, IsEmpty());
  EXPECT_THAT(cache.take_unused_names(),
              ElementsAre(Pair(kRootInodeId, ElementsAre(NameNotification{"file", false}))));
}

TEST_F(KernelCacheTest, PagesAreStaleOnlyWithTheStatusKeyOfAFileWithPages) {
  EXPECT_THAT(cache.take_stale_state({make_object_range(kFileId)}, kNow).files_with_pages,
              IsEmpty());
  cache.find_inode(kFileId)->has_pages = true;
  EXPECT_THAT(
      cache.take_stale_state({make_key_range(kFileId, kAccessPosition)}, kNow).files_with_pages,
      IsEmpty());
  EXPECT_THAT(
      cache.take_stale_state({make_key_range(kFileId, kStatusPosition)}, kNow).files_with_pages,
      ElementsAre(kFileId));
}

TEST_F(KernelCacheTest, AccessKeyExpiresEveryNameOfTheInode) {
  cache.record_name(kDirectoryId, "link", kFileId, kNow, kExpiryTime);
  cache.move_name(kRootInodeId, "file", kDirectoryId, "moved", /*is_exchange=*/false);
  EXPECT_THAT(
      take_live_names(make_key_range(kFileId, kAccessPosition), kDirectoryId),
      UnorderedElementsAre(NameNotification{"link", true}, NameNotification{"moved", true}));
}

TEST_F(KernelCacheTest, RenamedNameIsRecalledByItsNewKey) {
  cache.move_name(kRootInodeId, "file", kDirectoryId, "moved", /*is_exchange=*/false);
  EXPECT_THAT(take_live_names(make_name_range(kRootInodeId, "file"), kRootInodeId), IsEmpty());
  EXPECT_THAT(take_live_names(make_name_range(kDirectoryId, "moved"), kDirectoryId),
              ElementsAre(NameNotification{"moved", false}));
}

TEST_F(KernelCacheTest, ExchangeSwapsBothNames) {
  cache.move_name(kRootInodeId, "file", kRootInodeId, "directory", /*is_exchange=*/true);
  EXPECT_THAT(take_live_names(make_name_range(kRootInodeId, "file"), kRootInodeId),
              ElementsAre(NameNotification{"file", true}));
  EXPECT_THAT(take_live_names(make_name_range(kRootInodeId, "directory"), kRootInodeId),
              ElementsAre(NameNotification{"directory", false}));
}

TEST_F(KernelCacheTest, OnlyReadWriteFilesWithPagesNeedWriteBack) {
  cache.open_file(kFileId, /*is_read_write=*/true);
  EXPECT_THAT(cache.find_mapped_files({kAllKeys}), IsEmpty());
  cache.find_inode(kFileId)->has_pages = true;
  EXPECT_THAT(cache.find_mapped_files({kAllKeys}), ElementsAre(kFileId));
  EXPECT_THAT(cache.find_mapped_files({make_object_range(kDirectoryId)}), IsEmpty());
  cache.close_file(kFileId, /*is_read_write=*/true);
  EXPECT_THAT(cache.find_mapped_files({kAllKeys}), IsEmpty());
}

TEST_F(KernelCacheTest, ExpiredAbsentNamesDoNotAccumulate) {
  for (int index = 0; index < 100'000; ++index) {
    const TimePoint now = kNow + index * 10ms;
    cache.record_name(kDirectoryId, std::to_string(index), 0, now, now + 1s);
  }
  EXPECT_LT(cache.get_name_count(), kMaxNameCount);
}

TEST_F(KernelCacheTest, EvictedNameStaysRecordedUntilTheKernelHasDroppedIt) {
  for (uint64_t index = 0; index < 2 * kMaxNameCount; ++index) {
    cache.record_name(kDirectoryId, std::to_string(index), 0, kNow, kExpiryTime);
  }
  const std::vector<NameNotification> evicted = cache.take_unused_names().at(kDirectoryId);
  EXPECT_EQ(cache.get_name_count(), 2 * kMaxNameCount + 3);
  cache.record_name(kDirectoryId, evicted[0].name, 0, kNow, kExpiryTime);
  cache.confirm_drop(kDirectoryId, evicted);
  EXPECT_EQ(cache.get_name_count(), 2 * kMaxNameCount + 3 - (evicted.size() - 1));
  EXPECT_EQ(take_live_names(make_name_range(kDirectoryId, evicted[0].name), kDirectoryId).size(),
            1);
}

TEST_F(KernelCacheTest, DirectoriesArePrunedOnlyAboveTheLimit) {
  for (InodeId inode_id = 100; inode_id < 100'000; ++inode_id) {
    cache.add_lookup(inode_id, /*is_directory=*/true);
    cache.record_name(kRootInodeId, std::to_string(inode_id), inode_id, kNow, kExpiryTime);
    for (const InodeId directory_id : cache.take_excess_directories()) {
      ASSERT_GT(inode_id, kMaxNameCount);
      ASSERT_NE(directory_id, kFileId);
      ASSERT_TRUE(cache.drop_lookups(directory_id, 1));
    }
  }
  EXPECT_LT(cache.get_name_count(), 2 * kMaxNameCount);
  EXPECT_LT(cache.get_inode_count(), 2 * kMaxNameCount);
}

TEST_F(KernelCacheTest, IdleFilesAreDroppedAboveTheLimit) {
  absl::flat_hash_map<std::string, InodeId> inode_ids{{"file", kFileId}};
  for (InodeId inode_id = 100; inode_id < 100'000; ++inode_id) {
    const TimePoint now = kNow + inode_id * 10ms;
    const std::string name = std::to_string(inode_id);
    inode_ids[name] = inode_id;
    cache.add_lookup(inode_id, false);
    cache.record_name(kDirectoryId, name, inode_id, now, now + 1s);
    for (const auto& [parent_id, names] : cache.take_unused_names()) {
      for (const NameNotification& dropped : names) {
        ASSERT_TRUE(cache.drop_lookups(inode_ids.at(dropped.name), 1));
      }
      cache.confirm_drop(parent_id, names);
    }
  }
  EXPECT_LT(cache.get_name_count(), 2 * kMaxNameCount);
  EXPECT_LT(cache.get_inode_count(), 2 * kMaxNameCount);
}

}  // namespace
}  // namespace epochfs::fuse
