#include "fuse/process/caller.h"

#include <gtest/gtest.h>
#include <linux/capability.h>
#include <unistd.h>

namespace epochfs::fuse {
namespace {

constexpr uint32_t kOwnerId = 1000;
constexpr uint32_t kGroupId = 100;

proto::Access make_access(uint32_t mode, uint32_t user_id = kOwnerId) {
  proto::Access access;
  access.set_type(proto::FILE_TYPE_REGULAR);
  access.set_mode(mode);
  access.set_user_id(user_id);
  access.set_group_id(kGroupId);
  return access;
}

std::errc get_error_code(const Result<void>& result) {
  return result ? std::errc{} : result.error().code;
}

Caller make_caller(uint32_t user_id, uint32_t group_id, uint64_t capability_mask = 0,
                   UserNamespace user_namespace = {.is_own = true}) {
  return {group_id,
          {.file_system_user_id = user_id, .capability_mask = capability_mask},
          std::move(user_namespace)};
}

class CallerTest : public testing::Test {
 protected:
  Caller owner = make_caller(kOwnerId, kGroupId);
  Caller member = make_caller(1001, kGroupId);
  Caller stranger = make_caller(1002, 200);
  Caller root = make_caller(0, 0, UINT64_MAX);
};

TEST_F(CallerTest, CapabilitiesApplyOnlyToTheIdsOfTheirUserNamespace) {
  const Caller caller = make_caller(
      1002, 200, UINT64_MAX, {.user_ranges = {{kOwnerId, 1}}, .group_ranges = {{kGroupId, 1}}});
  EXPECT_TRUE(caller.check_access(make_access(0600), R_OK | W_OK));
  EXPECT_TRUE(caller.check_changes(make_access(0600), {.mode = 0666}));
  EXPECT_FALSE(caller.check_access(make_access(0600, kOwnerId + 1), R_OK));
  EXPECT_FALSE(caller.check_changes(make_access(0600, 0), {.mode = 0666}));
  EXPECT_FALSE(caller.check_changes(make_access(0600, 0), {.user_id = kOwnerId}));
  EXPECT_FALSE(caller.check_sticky_bit(make_access(01777, 0), make_access(0600, 0)));
  EXPECT_FALSE(caller.has_capability(CAP_SYS_ADMIN));

  proto::Access unmapped_group = make_access(0600);
  unmapped_group.set_group_id(0);
  EXPECT_FALSE(caller.check_access(unmapped_group, R_OK));
}

TEST_F(CallerTest, RootWithoutCapabilitiesIsAnOrdinaryUser) {
  EXPECT_FALSE(make_caller(0, 0).check_access(make_access(0600), R_OK));
  EXPECT_FALSE(make_caller(0, 0).check_changes(make_access(0600), {.mode = 0666}));
}

TEST_F(CallerTest, RootExecutesOnlyAFileWithAnExecuteBit) {
  EXPECT_TRUE(root.check_access(make_access(0100), X_OK));
  EXPECT_FALSE(root.check_access(make_access(0666), X_OK));
}

TEST_F(CallerTest, UnknownGroupsNeitherGrantNorEscapeADenial) {
  const Caller caller(1002, 200, /*thread_id=*/0);
  EXPECT_TRUE(caller.check_access(make_access(0644), R_OK));
  EXPECT_FALSE(caller.check_access(make_access(0640), R_OK));
  EXPECT_FALSE(caller.check_access(make_access(0604), R_OK));
}

TEST_F(CallerTest, OnlyTheMostSpecificClassApplies) {
  const proto::Access access = make_access(0426);
  EXPECT_TRUE(owner.check_access(access, R_OK));
  EXPECT_EQ(get_error_code(owner.check_access(access, W_OK)), std::errc::permission_denied);
  EXPECT_TRUE(member.check_access(access, W_OK));
  EXPECT_FALSE(member.check_access(access, R_OK));
  EXPECT_TRUE(stranger.check_access(access, R_OK | W_OK));
  EXPECT_TRUE(root.check_access(make_access(0), R_OK | W_OK));
}

TEST_F(CallerTest, StickyDirectoryProtectsEntriesOfOthers) {
  const proto::Access directory = make_access(01777);
  const proto::Access child = make_access(0666, member.get_user_id());
  EXPECT_TRUE(owner.check_sticky_bit(directory, child));
  EXPECT_TRUE(member.check_sticky_bit(directory, child));
  EXPECT_EQ(get_error_code(stranger.check_sticky_bit(directory, child)),
            std::errc::operation_not_permitted);
  EXPECT_TRUE(stranger.check_sticky_bit(make_access(0777), child));
}

TEST_F(CallerTest, OnlyTheOwnerSetsModeAndExplicitTimes) {
  const proto::Access access = make_access(0664);
  EXPECT_TRUE(owner.check_changes(access, {.mode = 0600, .modification_time_ns = 5}));
  EXPECT_FALSE(member.check_changes(access, {.mode = 0600}));
  EXPECT_FALSE(member.check_changes(access, {.modification_time_ns = 5}));
  EXPECT_TRUE(member.check_changes(access, {.modification_time_ns = client::kCurrentTime}));
  EXPECT_FALSE(stranger.check_changes(access, {.modification_time_ns = client::kCurrentTime}));
  EXPECT_FALSE(stranger.check_changes(access, {.size_bytes = 0}));
}

TEST_F(CallerTest, OnlyRootGivesAFileAway) {
  const proto::Access access = make_access(0664);
  EXPECT_TRUE(owner.check_changes(access, {.user_id = kOwnerId, .group_id = kGroupId}));
  EXPECT_FALSE(owner.check_changes(access, {.user_id = 1001}));
  EXPECT_FALSE(owner.check_changes(access, {.group_id = 200}));
  EXPECT_TRUE(root.check_changes(access, {.user_id = 1001, .group_id = 200}));
}

TEST_F(CallerTest, SetGroupIdWithoutExecuteSurvivesOnlyMembers) {
  EXPECT_EQ(member.get_set_id_bits_to_clear(make_access(06775)), 06000);
  EXPECT_EQ(member.get_set_id_bits_to_clear(make_access(06666)), 04000);
  EXPECT_EQ(stranger.get_set_id_bits_to_clear(make_access(06666)), 06000);
}

}  // namespace
}  // namespace epochfs::fuse
