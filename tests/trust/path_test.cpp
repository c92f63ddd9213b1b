// A restricted client uses objects that it has reached earlier, without a path.
#include "trust/trust_fixture.h"

namespace epochfs {
namespace {

class ReachedObject : public testing::Test, protected TrustCluster {
 protected:
  InodeId open_file(std::string_view path) {
    const InodeId inode_id = user.get_attributes(path)->inode_id;
    user.get_client().add_reference(inode_id);
    return inode_id;
  }

  void expire_session() {
    cluster.isolate_host(user.get_address());
    cluster.run_for(30s);
    cluster.heal_all_cuts();
  }

  TestClient& owner = *administrators[0];
  TestClient& user = add_user();
};

TEST_F(ReachedObject, StaysUsableBeneathSearchOnlyDirectoriesInANewSession) {
  commit_directory(0, "/a", 0711);
  commit_directory(1, "/a/b", 0755);
  commit_directory(2, "/a/b/c", 0755);
  commit_file(1, "/a/b/c/file", 0666, "old");
  const InodeId file_id = open_file("/a/b/c/file");
  ASSERT_OK(owner.set_attributes("/a/b/c", {.mode = 0711}));
  commit_directory(0, "/many", 0755);
  for (int index = 0; index < 5000; ++index) {  // Enough entries to prune the table of paths.
    ASSERT_OK(owner.create_file(fmt::format("/many/{}", index)));
  }
  ASSERT_OK(user.list_directory("/many"));

  expire_session();
  EXPECT_EQ(read_by_id(user, file_id), "old");
  expire_session();
  ASSERT_OK(write_by_id(user, file_id, "new"));
  ASSERT_OK(owner.set_attributes("/a/b", {.mode = 0700}));
  expire_session();
  EXPECT_THAT(read_by_id(user, file_id), FailsWith(kEacces));
}

TEST_F(ReachedObject, IsNotWritableBeneathAClosedAncestorDespiteAnExclusiveLease) {
  commit_directory(0, "/a", 0755);
  commit_directory(1, "/a/b", 0755);
  commit_file(2, "/a/b/file", 0666);
  const InodeId file_id = open_file("/a/b/file");
  for (const char* path : {"/a", "/a/b"}) {
    ASSERT_OK(write_by_id(user, file_id, "before"));
    ASSERT_OK(owner.set_attributes(path, {.mode = 0700}));
    EXPECT_THAT(write_by_id(user, file_id, "after"), FailsWith(kEacces)) << path;
    EXPECT_THAT(write_by_id(user, file_id, "after"), FailsWith(kEacces)) << path;
    ASSERT_OK(owner.set_attributes(path, {.mode = 0755}));
  }
}

}  // namespace
}  // namespace epochfs
