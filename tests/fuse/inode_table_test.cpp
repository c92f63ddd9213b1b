#include "fuse/coherence/inode_table.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>

#include "base/probe.h"
#include "model/range_map.h"

namespace epochfs::fuse {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::Pair;
using testing::UnorderedElementsAre;

constexpr InodeId kDirectoryId = 10;
constexpr InodeId kFileId = 11;
constexpr uint64_t kMaxNameCount = 1000;

class InodeTableTest : public testing::Test {
 protected:
  InodeTableTest() {
    add_name(kRootInodeId, "directory", kDirectoryId, /*is_directory=*/true);
    add_name(kDirectoryId, "file", kFileId);
  }

  void add_name(InodeId parent_id, const std::string& name, InodeId child_id,
                bool is_directory = false) {
    table.add_lookup(child_id, is_directory);
    table.record_name(parent_id, name, child_id, /*is_valid=*/true);
  }

  NamesByDirectory expire_names(const KeyRange& range) {
    NamesByDirectory names;
    table.expire_names(range, names);
    return names;
  }

  InodeTable table{kMaxNameCount};
};

TEST_F(InodeTableTest, InodeIsForgottenWithItsLastLookup) {
  table.add_lookup(kFileId, /*is_directory=*/false);
  EXPECT_FALSE(table.drop_lookups(kFileId, 1));
  EXPECT_TRUE(table.drop_lookups(kFileId, 1));
  EXPECT_EQ(table.find_inode(kFileId), nullptr);
  EXPECT_FALSE(table.drop_lookups(kRootInodeId, 1));
}

TEST_F(InodeTableTest, PackedInodeKeepsItsFieldsAndNames) {
  add_name(kDirectoryId, "link", kFileId);
  add_name(kRootInodeId, "other_link", kFileId);
  KernelInode* inode = table.find_inode(kFileId);
  const KernelAttributes attributes{.size_bytes = kGiB, .mode = 0644, .user_id = 1, .group_id = 2};
  inode->reported = attributes;
  inode->reported_time_ns = -5;
  inode->attribute_thread_id = 0;
  inode->is_size_confirmed = false;
  for (InodeId inode_id = kFileId + 1; inode_id < kMaxNameCount; ++inode_id) {
    table.add_lookup(inode_id, /*is_directory=*/false);
    table.pack_idle_inodes();
  }

  const uint64_t unpacked_count = get_probe_counter("fuse.inode_unpacked");
  inode = table.find_inode(kFileId);
  EXPECT_EQ(get_probe_counter("fuse.inode_unpacked"), unpacked_count + 1);
  EXPECT_EQ(inode->lookup_count, 3);
  EXPECT_EQ(inode->reported, attributes);
  EXPECT_EQ(inode->reported_time_ns, -5);
  EXPECT_EQ(inode->attribute_thread_id, 0);
  EXPECT_FALSE(inode->is_size_confirmed);
  EXPECT_TRUE(inode->are_permissions_confirmed);
  NamesByDirectory names;
  table.expire_names_of_inode(kFileId, /*includes_expired=*/false, names);
  EXPECT_THAT(names, ElementsAre(Pair(kRootInodeId, ElementsAre("other_link")),
                                 Pair(kDirectoryId, ElementsAre("file", "link"))));
}

TEST_F(InodeTableTest, ValidNamesAreExpiredOnce) {
  table.record_name(kDirectoryId, "absent", 0, /*is_valid=*/true);
  table.record_name(kDirectoryId, "uncached", 0, /*is_valid=*/false);
  EXPECT_THAT(expire_names(make_object_range(kDirectoryId)),
              ElementsAre(Pair(kDirectoryId, UnorderedElementsAre("file", "absent"))));
  EXPECT_THAT(expire_names(make_object_range(kDirectoryId)), IsEmpty());
}

TEST_F(InodeTableTest, ReplyWithoutATimeoutDoesNotExpireAName) {
  table.record_name(kDirectoryId, "file", kFileId, /*is_valid=*/false);
  EXPECT_EQ(table.find_child(kDirectoryId, "file"), kFileId);
}

TEST_F(InodeTableTest, EveryNameOfAnInodeIsExpired) {
  add_name(kRootInodeId, "link", kFileId);
  NamesByDirectory names;
  table.expire_names_of_inode(kFileId, /*includes_expired=*/false, names);
  EXPECT_THAT(names, ElementsAre(Pair(kRootInodeId, ElementsAre("link")),
                                 Pair(kDirectoryId, ElementsAre("file"))));
}

TEST_F(InodeTableTest, ExchangeSwapsBothNames) {
  add_name(kRootInodeId, "other", kFileId + 1);
  table.move_name(kDirectoryId, "file", kRootInodeId, "other", /*is_exchange=*/true);
  EXPECT_EQ(table.find_child(kRootInodeId, "other"), kFileId);
  EXPECT_EQ(table.find_child(kDirectoryId, "file"), kFileId + 1);
}

TEST_F(InodeTableTest, PathFollowsTheLatestDentryOfEachDirectory) {
  add_name(kDirectoryId, "child", 12, /*is_directory=*/true);
  table.move_name(kRootInodeId, "directory", kRootInodeId, "renamed", /*is_exchange=*/false);
  EXPECT_EQ(table.find_path(12), "renamed/child");
  EXPECT_TRUE(table.has_other_parent(12, kRootInodeId));
  add_name(12, "cycle", kDirectoryId, /*is_directory=*/true);
  EXPECT_EQ(table.find_path(12), std::nullopt);
}

TEST_F(InodeTableTest, ParentStaysUnknownUntilTheNextLookup) {
  ASSERT_FALSE(table.has_other_parent(kDirectoryId, kRootInodeId));
  table.mark_parent_unknown(kDirectoryId);
  EXPECT_TRUE(table.has_other_parent(kDirectoryId, kRootInodeId));
  add_name(kRootInodeId, "directory", kDirectoryId, /*is_directory=*/true);
  EXPECT_FALSE(table.has_other_parent(kDirectoryId, kRootInodeId));
}

TEST_F(InodeTableTest, FileWithARecalledNameIsReleasedOnlyWhenItIsClosed) {
  table.find_inode(kFileId)->open_count = 1;
  std::ignore = expire_names(kAllKeys);
  table.release_names(kAllKeys);
  EXPECT_THAT(table.take_unused_inodes(), IsEmpty());
  ASSERT_TRUE(table.find_inode(kFileId)->has_recalled_name);

  table.find_inode(kFileId)->open_count = 0;
  table.release_file(kFileId);
  EXPECT_THAT(table.take_unused_inodes(), ElementsAre(Field(&UnusedInode::inode_id, kFileId)));
}

TEST_F(InodeTableTest, AbsentNameStaysRecordedUntilItsEvictionIsConfirmed) {
  for (uint64_t index = 0; index < kMaxNameCount; ++index) {
    table.record_name(kDirectoryId, std::to_string(index), 0, /*is_valid=*/true);
  }
  const std::vector<std::string> names = table.take_evicted_names().at(kDirectoryId);
  ASSERT_GE(names.size(), 2);
  EXPECT_EQ(table.find_child(kDirectoryId, names[0]), 0);

  table.record_name(kDirectoryId, names[1], 0, /*is_valid=*/true);
  table.confirm_eviction(kDirectoryId, names);
  EXPECT_EQ(table.find_child(kDirectoryId, names[0]), std::nullopt);
  EXPECT_EQ(table.find_child(kDirectoryId, names[1]), 0);
}

TEST_F(InodeTableTest, FilesAndDirectoriesAreReleasedOnlyAboveTheLimit) {
  const auto add_names = [this](InodeId first_id) {
    for (InodeId inode_id = first_id; inode_id < first_id + kMaxNameCount - 2; ++inode_id) {
      add_name(kDirectoryId, std::to_string(inode_id), inode_id, inode_id % 2 == 0);
    }
  };
  add_names(1000);
  EXPECT_THAT(table.take_unused_inodes(), IsEmpty());
  add_names(2000);
  EXPECT_THAT(table.take_unused_inodes(),
              testing::AllOf(testing::Contains(Field(&UnusedInode::parent_id, 0)),
                             testing::Contains(Field(&UnusedInode::parent_id, kDirectoryId))));
}

}  // namespace
}  // namespace epochfs::fuse
