#include "client/overlay/inode_codec.h"

#include <gtest/gtest.h>

#include <string>

#include "support/seeded_random.h"

namespace epochfs::client {
namespace {

// Equal seeds give equal objects.
Inode draw_inode(uint64_t seed) {
  SeededRandom random(seed);
  const auto draw_integer = [&] { return random.draw_chance(30) ? 0 : random.draw_number(); };
  const auto draw_version = [&](proto::Version& version) {
    version.set_session_id(draw_integer());
    version.set_sequence(draw_integer());
  };
  Inode inode;
  proto::Access& access = inode.access;
  access.set_type(static_cast<proto::FileType>(random.draw_below(proto::FileType_ARRAYSIZE)));
  access.set_mode(static_cast<uint32_t>(draw_integer()));
  access.set_user_id(static_cast<uint32_t>(draw_integer()));
  access.set_group_id(static_cast<uint32_t>(draw_integer()));
  access.set_symlink_target(std::string(random.draw_below(2), 't'));
  for (uint64_t count = random.draw_below(3); count > 0; --count) {
    access.add_parent_ids(draw_integer());
  }
  if (random.draw_chance(30)) {
    access.add_extended_attributes()->set_name("user.name");
  }
  proto::Status& status = inode.status;
  if (random.draw_chance(70)) {
    draw_version(*status.mutable_version());
  }
  if (random.draw_chance(50)) {
    draw_version(*status.mutable_data_version());
  }
  status.set_size_bytes(draw_integer());
  status.set_access_time_ns(static_cast<int64_t>(draw_integer()));
  status.set_modification_time_ns(static_cast<int64_t>(draw_integer()));
  status.set_change_time_ns(static_cast<int64_t>(draw_integer()));
  status.set_entry_count(draw_integer());
  if (random.draw_chance(30)) {
    status.add_holes(draw_integer());
  }
  for (InodeId child_id = random.draw_below(4); child_id > 0; --child_id) {
    inode.entries.exchange_target(make_entry_name(std::to_string(child_id)), {child_id});
  }
  inode.is_destroyed = random.draw_chance(50);
  inode.last_change_sequence = draw_integer();
  if (random.draw_chance(50)) {
    inode.backing_retry_time = TimePoint(Duration(draw_integer()));
  }
  return inode;
}

TEST(InodeCodec, UnpackingRestoresTheObject) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(seed);
    const Inode expected = draw_inode(seed);
    Inode inode;
    InodeCodec::unpack_value(seed, InodeCodec::pack_value(draw_inode(seed)), inode);
    ASSERT_EQ(inode.inode_id, seed);
    ASSERT_EQ(inode.access.DebugString(), expected.access.DebugString());
    ASSERT_EQ(inode.status.DebugString(), expected.status.DebugString());
    ASSERT_EQ(inode.entries.get_single_leaf(), expected.entries.get_single_leaf());
    ASSERT_EQ(inode.entries.get_memory_bytes(), expected.entries.get_memory_bytes());
    ASSERT_EQ(inode.is_destroyed, expected.is_destroyed);
    ASSERT_EQ(inode.last_change_sequence, expected.last_change_sequence);
    ASSERT_TRUE(inode.backing_retry_time == expected.backing_retry_time);
  }
}

}  // namespace
}  // namespace epochfs::client
