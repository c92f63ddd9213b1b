#include "system/mount_table.h"

#include <gtest/gtest.h>

#include "support/temporary_directory.h"
#include "system/mount_point_names.h"

namespace epochfs::system {
namespace {

constexpr std::string_view kTable =
    "20 1 8:1 / / rw - ext4 /dev/sda1 rw\n"
    "malformed line\n"
    "30 20 7:0 / /mnt/a\\040b rw shared:5 - fuseblk.epochfs /dev/loop0 rw,user_id=12,group_id=3\n"
    "31 30 0:40 / /mnt/a\\040b/tmp rw - tmpfs tmpfs rw\n";

TEST(MountTable, ParsesEscapedPaths) {
  const std::vector<MountEntry> table = parse_mount_table(kTable);
  ASSERT_EQ(table.size(), 3);
  EXPECT_EQ(table[1].mount_path, "/mnt/a b");
  EXPECT_EQ(table[1].device_number, "7:0");
  EXPECT_TRUE(table[1].is_epochfs());
}

TEST(MountTable, FindsTheInnermostMountByWholeComponents) {
  const std::vector<MountEntry> table = parse_mount_table(kTable);
  EXPECT_EQ(find_mount_entry(table, "/mnt/a b"), &table[1]);
  EXPECT_EQ(find_mount_entry(table, "/mnt/a b/tmpfile"), &table[1]);
  EXPECT_EQ(find_mount_entry(table, "/mnt/a b/tmp/file"), &table[2]);
  EXPECT_EQ(find_mount_entry(table, "/mnt/a bc"), table.data());
}

TEST(MountTable, OmitsTheNamesOfMountPointsInOtherFileSystems) {
  const std::vector<MountEntry> table =
      parse_mount_table(std::string(kTable) + "32 9 0:41 / /unknown_parent rw - tmpfs tmpfs rw\n");
  EXPECT_EQ(find_mount_point_paths(table),
            (std::set<std::filesystem::path>{"/", "/tmp", "/unknown_parent"}));
}

TEST(MountTable, FollowsSymlinksOnlyOutsideOfEpochfs) {
  const TemporaryDirectory temporary;
  const std::filesystem::path directory = canonical(temporary.get_path());
  create_directory(directory / "mount");
  create_symlink("mount", directory / "outer");
  create_symlink("/etc", directory / "mount/inner");
  create_symlink("cycle", directory / "cycle");
  const std::vector<MountEntry> table{{"7:0", directory / "mount", "fuse.epochfs"}};
  EXPECT_EQ(resolve_path(table, directory / "outer/./x/../inner/").value(),
            directory / "mount/inner");
  EXPECT_EQ(resolve_path(table, directory / "cycle").error().code,
            std::errc::too_many_symbolic_link_levels);
}

}  // namespace
}  // namespace epochfs::system
