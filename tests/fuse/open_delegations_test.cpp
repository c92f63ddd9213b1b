#include "fuse/transport/open_delegations.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <atomic>
#include <thread>
#include <tuple>

namespace epochfs::fuse {
namespace {

constexpr InodeId kFileId = 7;
constexpr pid_t kThreadId = 100;

class OpenDelegationsTest : public testing::Test {
 protected:
  std::atomic<uint64_t> open_count = 0;
  OpenDelegations delegations{
      [this](DelegatedHandle& handle) { handle.file_handle = ++open_count; }};
};

TEST_F(OpenDelegationsTest, OnlyReadsByKnownAndNotExcludedThreadsSkipTheHandler) {
  constexpr int kExecuteFlag = 040;
  std::ignore = delegations.delegate_file(kFileId, {kThreadId + 1});
  for (const int flags : {O_WRONLY, O_RDWR, O_TRUNC, kExecuteFlag}) {
    EXPECT_FALSE(delegations.try_to_open(kFileId, kThreadId, flags));
  }
  EXPECT_FALSE(delegations.try_to_open(kFileId + 1, kThreadId, O_RDONLY));
  EXPECT_FALSE(delegations.try_to_open(kFileId, kThreadId + 1, O_RDONLY));
  EXPECT_FALSE(delegations.try_to_open(kFileId, 0, O_RDONLY));
  EXPECT_EQ(delegations.try_to_open(kFileId, kThreadId, O_RDONLY), 1);
  EXPECT_EQ(delegations.find_file(1), kFileId);
}

TEST_F(OpenDelegationsTest, EvictionBoundsTheFiles) {
  for (InodeId inode_id = 1; inode_id <= 100'000; ++inode_id) {
    if (const std::optional<InodeId> evicted_id = delegations.delegate_file(inode_id, {})) {
      ASSERT_NE(evicted_id, inode_id);
      std::ignore = delegations.revoke_file(*evicted_id);
    }
  }
  EXPECT_LT(delegations.list_files().size(), 40'000);
}

TEST_F(OpenDelegationsTest, EachHandleIsEitherReleasedOrRevoked) {
  std::atomic<uint64_t> finished_count = 0;
  std::jthread opener([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      const auto file_handle = delegations.try_to_open(kFileId, kThreadId, O_RDONLY);
      finished_count += file_handle && delegations.try_to_release(kFileId, *file_handle) ? 1 : 0;
    }
  });
  while (open_count < 1000) {
    std::ignore = delegations.delegate_file(kFileId, {});
    finished_count += delegations.revoke_file(kFileId).size();
  }
  opener = {};
  EXPECT_EQ(finished_count, open_count);
}

}  // namespace
}  // namespace epochfs::fuse
