#include "mount/mount_options.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace epochfs::mount {
namespace {

TEST(MountOptions, DefaultsKeepEveryPromise) {
  const MountOptions options = parse_mount_options({}).value();
  EXPECT_TRUE(options.is_close_durable);
  EXPECT_EQ(options.sync_mode, SyncMode::kAutomatic);
  EXPECT_FALSE(options.admits_all_users);
}

TEST(MountOptions, LaterOptionsOverrideEarlierOnes) {
  const MountOptions options =
      parse_mount_options({"close=async,memory_limit=1GiB,allow_other", "memory_limit=256MiB"})
          .value();
  EXPECT_FALSE(options.is_close_durable);
  EXPECT_EQ(options.memory_limit_bytes, 256 * kMiB);
  EXPECT_TRUE(options.admits_all_users);
  EXPECT_THAT(options.kernel_options, testing::ElementsAre("allow_other"));
}

TEST(MountOptions, AutomaticTransportIsTheDevice) {
  EXPECT_EQ(parse_mount_options({"transport=auto"}).value().transport, fuse::Transport::kDevice);
}

TEST(MountOptions, ErrorNamesTheOption) {
  for (const char* option : {"close=never", "sync", "memory_limit=1KiB", "busy_poll=x", "ro=1",
                             "workers=0", "subdir=", "subdir=a/..", "open_requests=no",
                             "open_requests=off", "transport=io_uring", "backup_test=no"}) {
    const Result<MountOptions> result = parse_mount_options({option});
    ASSERT_FALSE(result) << option;
    EXPECT_THAT(result.error().message, testing::HasSubstr(option));
  }
}

}  // namespace
}  // namespace epochfs::mount
