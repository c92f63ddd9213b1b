#include "client/cache/sibling_order.h"

#include <gtest/gtest.h>

namespace epochfs {
namespace {

constexpr InodeId kParentId = 7;

void visit_directory(SiblingOrder& order, InodeId inode_id) {
  Inode directory;
  directory.inode_id = inode_id;
  directory.has_access = true;
  directory.access.add_parent_ids(kParentId);
  order.record_visit(directory);
}

TEST(SiblingOrder, DetectsAscendingIdsThatParallelProcessesReorder) {
  SiblingOrder order;
  // Each group of 16 ids is reversed.
  for (InodeId index = 0; index < 32; ++index) {
    EXPECT_EQ(order.get_parent_id(), 0);
    visit_directory(order, 100 + (index ^ 15U));
  }

  EXPECT_EQ(order.get_parent_id(), kParentId);
}

TEST(SiblingOrder, EndsWhenTheIdsStopAscending) {
  SiblingOrder order;
  for (InodeId inode_id = 100; inode_id < 200; ++inode_id) {
    visit_directory(order, inode_id);
  }
  ASSERT_EQ(order.get_parent_id(), kParentId);

  for (InodeId inode_id = 50; inode_id < 57; ++inode_id) {
    visit_directory(order, inode_id);
  }

  EXPECT_EQ(order.get_parent_id(), 0);
}

}  // namespace
}  // namespace epochfs
