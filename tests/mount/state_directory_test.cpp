#include "mount/state_directory.h"

#include <gtest/gtest.h>

#include "base/whole_file.h"
#include "support/temporary_directory.h"

namespace epochfs::mount {
namespace {

class StateDirectoryTest : public testing::Test {
 protected:
  Result<StateDirectory> open_directory() { return StateDirectory::open_path(path, {}); }

  TemporaryDirectory temporary;
  std::filesystem::path path = temporary.get_path() / "state";
};

TEST_F(StateDirectoryTest, RemembersTheSessionPrivately) {
  EXPECT_EQ(open_directory()->read_session_id(), 0);
  ASSERT_TRUE(open_directory()->write_session_id(make_id(3, 9)));
  EXPECT_EQ(open_directory()->read_session_id(), make_id(3, 9));
  EXPECT_EQ(status(path).permissions(), std::filesystem::perms::owner_all);
}

TEST_F(StateDirectoryTest, AdmitsOneMount) {
  const Result<StateDirectory> first = open_directory();
  EXPECT_EQ(open_directory().error().code, std::errc::device_or_resource_busy);
}

TEST_F(StateDirectoryTest, RefusesDamageAndUnknownVersions) {
  const Result<StateDirectory> state = open_directory();
  ASSERT_TRUE(replace_file(path / "session", "epochfs-session 1 9 0000000000000000\n"));
  EXPECT_EQ(state->read_session_id().error().code, std::errc::bad_message);
  ASSERT_TRUE(replace_file(path / "session", "epochfs-session 2 9 0000000000000000\n"));
  EXPECT_EQ(state->read_session_id().error().code, std::errc::not_supported);
}

}  // namespace
}  // namespace epochfs::mount
