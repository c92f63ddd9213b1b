#include "model/posix_acl.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "model/access_comparison.h"

namespace epochfs {
namespace {

constexpr uint32_t kOwnerId = 1;
constexpr uint32_t kOwningGroupId = 10;

std::string encode_entries(const std::vector<AclEntry>& entries) {
  std::string value("\2\0\0\0", 4);
  for (const AclEntry& entry : entries) {
    const uint64_t fields = entry.tag | entry.permission_bits << 16U | uint64_t{entry.id} << 32U;
    for (uint32_t shift = 0; shift < 64; shift += 8) {
      value.push_back(static_cast<char>(fields >> shift));
    }
  }
  return value;
}

std::string encode_extended_acl(uint16_t owner_bits, uint16_t mask_bits, uint16_t other_bits) {
  return encode_entries({{ACL_USER_OBJ, owner_bits},
                         {ACL_USER, 7, 2},
                         {ACL_USER, 0, 3},
                         {ACL_GROUP_OBJ, 4},
                         {ACL_GROUP, 2, 20},
                         {ACL_MASK, mask_bits},
                         {ACL_OTHER, other_bits}});
}

proto::Access make_access(uint32_t mode, std::string_view name, const std::string& value) {
  proto::Access access;
  access.set_mode(mode);
  access.set_user_id(kOwnerId);
  access.set_group_id(kOwningGroupId);
  proto::ExtendedAttribute& attribute = *access.add_extended_attributes();
  attribute.set_name(std::string(name));
  attribute.set_value(value);
  return access;
}

TEST(PosixAcl, ModeBitsAreTheOwnerMaskAndOtherEntries) {
  PosixAcl acl = PosixAcl::decode_value(encode_extended_acl(6, 5, 4)).value();
  EXPECT_TRUE(acl.is_extended());
  EXPECT_EQ(acl.get_mode_bits(), 0654);
  acl.set_mode_bits(04710);
  EXPECT_EQ(acl.encode_value(), encode_extended_acl(7, 1, 0));
}

TEST(PosixAcl, RejectsMalformedValues) {
  const AclEntry owner{ACL_USER_OBJ, 7};
  const AclEntry group{ACL_GROUP_OBJ, 5};
  const AclEntry other{ACL_OTHER, 0};
  EXPECT_FALSE(PosixAcl::decode_value(encode_entries({owner, group, other}))->is_extended());
  for (const std::string& value :
       {std::string(), encode_entries({}), encode_entries({owner, group, other}) + "x",
        encode_entries({group, owner, other}), encode_entries({owner, owner, group, other}),
        encode_entries({owner, {ACL_USER, 7, 2}, group, other}), encode_entries({owner, group}),
        encode_entries({owner, group, {ACL_OTHER, 8}}),
        encode_entries({owner, {3, 0}, group, other})}) {
    EXPECT_FALSE(PosixAcl::decode_value(value)) << testing::PrintToString(value);
  }
}

TEST(PosixAcl, FirstMatchingClassDecides) {
  const proto::Access access = make_access(0465, kAccessAclName, encode_extended_acl(4, 6, 5));
  const auto is_granted = [&](uint32_t user_id, const std::set<uint32_t>& group_ids,
                              uint32_t bits) {
    return is_access_granted(
        access, user_id, [&](uint32_t group_id) { return group_ids.contains(group_id); }, bits);
  };
  EXPECT_FALSE(is_granted(kOwnerId, {20}, ACL_WRITE));
  EXPECT_TRUE(is_granted(2, {}, ACL_READ | ACL_WRITE));
  EXPECT_FALSE(is_granted(2, {}, ACL_EXECUTE));
  EXPECT_FALSE(is_granted(3, {kOwningGroupId}, ACL_READ));
  EXPECT_TRUE(is_granted(4, {kOwningGroupId, 20}, ACL_WRITE));
  EXPECT_FALSE(is_granted(4, {kOwningGroupId, 20}, ACL_READ | ACL_WRITE));
  EXPECT_FALSE(is_granted(4, {20}, ACL_READ));
  EXPECT_TRUE(is_granted(4, {}, ACL_READ | ACL_EXECUTE));
}

TEST(PosixAcl, DefaultAclReplacesTheUmask) {
  const std::string default_value = encode_extended_acl(7, 7, 5);
  const proto::Access parent = make_access(0755, kDefaultAclName, default_value);
  const InitialPermissions file = derive_permissions(parent, proto::FILE_TYPE_REGULAR, 04666, 077);
  EXPECT_EQ(file.mode, 04664);
  ASSERT_EQ(file.acls.size(), 1);
  EXPECT_EQ(file.acls[0].value(), encode_extended_acl(6, 6, 4));
  const InitialPermissions directory =
      derive_permissions(parent, proto::FILE_TYPE_DIRECTORY, 0777, 0);
  ASSERT_EQ(directory.acls.size(), 2);
  EXPECT_EQ(directory.acls[1].value(), default_value);
  EXPECT_EQ(derive_permissions(parent, proto::FILE_TYPE_SYMLINK, 0777, 077).mode, 0777);
  EXPECT_EQ(derive_permissions({}, proto::FILE_TYPE_REGULAR, 0666, 027).mode, 0640);
}

TEST(PosixAcl, ComparisonAgreesWithTheChecksOfAllIdentities) {
  constexpr uint32_t kIdCount = 4;  // The last one has no entry.
  std::seed_seq seed{1};
  std::mt19937 generator(seed);
  const auto draw_bits = [&] { return static_cast<uint16_t>(generator() % 8); };
  const auto draw_id = [&] { return static_cast<uint32_t>(generator() % (kIdCount - 1)); };
  const auto draw_access = [&] {
    const std::string value = encode_entries({{ACL_USER_OBJ, draw_bits()},
                                              {ACL_USER, draw_bits(), draw_id()},
                                              {ACL_GROUP_OBJ, draw_bits()},
                                              {ACL_GROUP, draw_bits(), draw_id()},
                                              {ACL_MASK, draw_bits()},
                                              {ACL_OTHER, draw_bits()}});
    proto::Access access = make_access(PosixAcl::decode_value(value)->get_mode_bits(),
                                       draw_id() == 0 ? kDefaultAclName : kAccessAclName, value);
    access.set_user_id(draw_id());
    access.set_group_id(draw_id());
    return access;
  };
  for (int round = 0; round < 10000; ++round) {
    const proto::Access access = draw_access();
    const proto::Access other = draw_access();
    const uint32_t permission_bits = draw_bits();
    bool expected = false;
    for (uint32_t identity = 0; identity < kIdCount << kIdCount; ++identity) {
      const auto is_member = [=](uint32_t group_id) { return ((identity >> group_id) & 1U) != 0; };
      expected |= is_access_granted(access, identity >> kIdCount, is_member, permission_bits) &&
                  !is_access_granted(other, identity >> kIdCount, is_member, permission_bits);
    }
    ASSERT_EQ(grants_to_more_users(access, other, permission_bits), expected) << round;
  }
}

}  // namespace
}  // namespace epochfs
