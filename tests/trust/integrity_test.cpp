#include <functional>
#include <ostream>
#include <string>
#include <utility>
#include <vector>

#include "proto/message.pb.h"
#include "trust/trust_fixture.h"

namespace epochfs {
namespace {

using testing::HasSubstr;

// Directories and their files are on different shards.
class ForeignTree : public TrustCluster {
 public:
  ForeignTree() {
    commit_directory(0, "/open", 0777);
    commit_directory(0, "/closed", 0755);
    commit_directory(0, "/sticky", 01777);
    commit_directory(0, "/grouped", 02777);
    commit_directory(1, "/open/directory", 0755);
    commit_file(1, "/open/readable", 0644);
    commit_file(1, "/open/program", 04777);
    commit_file(1, "/closed/file", 0666);
    commit_file(1, "/sticky/file", 0666);
  }
};

struct ForbiddenMutation {
  std::string name;
  std::errc error_code;
  std::function<Result<void>(TestClient&)> run_mutation;
};

void PrintTo(const ForbiddenMutation& mutation, std::ostream* stream) {
  *stream << mutation.name;
}  // NOLINT(readability-identifier-naming)

ForbiddenMutation make_creation(std::string name, std::errc error_code, const char* path,
                                const client::CreateOptions& options) {
  return {std::move(name), error_code,
          [=](TestClient& user) { return user.create_object(path, options).map([](InodeId) {}); }};
}

ForbiddenMutation make_change(std::string name, std::errc error_code, const char* path,
                              const client::AttributeChanges& changes) {
  return {std::move(name), error_code,
          [=](TestClient& user) { return user.set_attributes(path, changes); }};
}

ForbiddenMutation make_rename(std::string name, std::errc error_code, const char* source_path,
                              const char* target_path) {
  return {std::move(name), error_code,
          [=](TestClient& user) { return user.rename_path(source_path, target_path); }};
}

std::vector<ForbiddenMutation> list_forbidden_mutations() {
  return {
      make_creation("CreateInClosedDirectory", kEacces, "/closed/new", make_own_file()),
      make_creation("ForgeOwner", kEperm, "/open/new", {.user_id = 0, .group_id = kGroupId}),
      make_creation("ForgeGroup", kEperm, "/open/new", {.user_id = kUserId, .group_id = 0}),
      make_creation("RunAsInheritedGroup", kEperm, "/grouped/new", make_own_file(02755)),
      make_creation("CreateDevice", kEperm, "/open/new",
                    {.type = proto::FILE_TYPE_BLOCK_DEVICE,
                     .user_id = kUserId,
                     .group_id = kGroupId,
                     .device_number = 2048}),
      make_creation("CreateDeviceWithNumberZero", kEperm, "/open/new",
                    {.type = proto::FILE_TYPE_BLOCK_DEVICE,
                     .user_id = kUserId,
                     .group_id = kGroupId,
                     .device_number = 0}),
      make_change("ChangeForeignMode", kEperm, "/closed/file", {.mode = 0777}),
      make_change("TakeForeignFile", kEperm, "/closed/file", {.user_id = kUserId}),
      make_change("TruncateForeignFile", kEacces, "/open/readable", {.size_bytes = 0}),
      make_change("SetForeignTime", kEacces, "/open/readable", {.modification_time_ns = 1}),
      make_change("SetForeignAcl", kEperm, "/closed/file",
                  {.extended_attribute = {{"system.posix_acl_access", "acl"}}}),
      make_change("GiveAwayOwnFile", kEperm, "/open/own", {.user_id = 0}),
      make_change("SetForeignGroup", kEperm, "/open/own", {.group_id = 0}),
      make_change("SetCapability", kEperm, "/open/own",
                  {.extended_attribute = {{"security.capability", "all"}}}),
      make_change("SetSecurityLabel", kEperm, "/open/own",
                  {.extended_attribute = {{"security.SMACK64EXEC", "label"}}}),
      make_rename("RemoveFromClosedDirectory", kEacces, "/closed/file", "/open/new"),
      make_rename("RemoveFromStickyDirectory", kEperm, "/sticky/file", "/open/new"),
      make_rename("RenameInStickyDirectory", kEperm, "/sticky/file", "/sticky/new"),
      make_rename("ReplaceInStickyDirectory", kEperm, "/open/own", "/sticky/file"),
      make_rename("MoveForeignDirectory", kEacces, "/open/directory", "/grouped/new"),
      {"LinkUnwritableFile", kEperm,
       [](TestClient& user) { return user.link_file("/open/readable", "/open/new"); }},
      {"LinkSetUserIdProgram", kEperm,
       [](TestClient& user) { return user.link_file("/open/program", "/open/new"); }},
      {"WriteSetUserIdProgram", kEperm,
       [](TestClient& user) { return user.write_file("/open/program", 0, "code"); }},
  };
}

class Forbidden : public testing::TestWithParam<ForbiddenMutation>, protected ForeignTree {};

INSTANTIATE_TEST_SUITE_P(Mutations, Forbidden, testing::ValuesIn(list_forbidden_mutations()),
                         testing::PrintToStringParamName());

TEST_P(Forbidden, FailsInTheCallAndLosesNothing) {
  TestClient& user = add_user();
  ASSERT_OK(user.create_object("/open/own", make_own_file()));
  EXPECT_THAT(GetParam().run_mutation(user), FailsWith(GetParam().error_code));
  ASSERT_OK(user.flush_mutations());
}

TEST_P(Forbidden, IsRefusedByTheServers) {
  TestClient& user = add_unchecked_user();
  ASSERT_OK(user.create_object("/open/own", make_own_file()));
  ASSERT_OK(user.flush_mutations());
  if (const Result<void> result = GetParam().run_mutation(user); !result) {
    EXPECT_THAT(result, FailsWith(kEacces));
    return;
  }
  const Result<void> result = user.flush_mutations();
  ASSERT_THAT(result, FailsWith(std::errc::io_error));
  EXPECT_THAT(result.error().message, HasSubstr("an epoch was rejected"));
}

class Integrity : public testing::Test, protected ForeignTree {
 protected:
  TestClient& owner = *administrators[0];
};

TEST_F(Integrity, AnInheritedGroupSurvivesTheRemovalOfItsDirectory) {
  TestClient& user = add_user();
  ASSERT_OK(user.create_object("/open/first", make_own_file()));
  ASSERT_OK(user.create_object("/grouped/directory", make_own_directory()));
  ASSERT_OK(user.create_object("/grouped/directory/file", make_own_file()));
  ASSERT_OK(user.rename_path("/grouped/directory/file", "/open/file"));
  ASSERT_OK(user.remove_directory("/grouped/directory"));
  ASSERT_OK(user.flush_mutations());
  EXPECT_EQ(owner.get_attributes("/open/file").value().access.group_id(), kOtherGroupId);
}

TEST_F(Integrity, AUserRemovesItsOwnFileFromAStickyDirectory) {
  TestClient& user = add_user();
  ASSERT_OK(user.create_object("/sticky/own", make_own_file()));
  ASSERT_OK(user.flush_mutations());
  ASSERT_OK(user.unlink_file("/sticky/own"));
  ASSERT_OK(user.flush_mutations());
  EXPECT_EQ(owner.list_directory("/sticky"), std::vector<std::string>{"file"});
}

TEST_F(Integrity, AWriteOnlyDirectoryAcceptsFilesWithoutShowingOthers) {
  commit_directory(1, "/drop", 0733);
  commit_file(0, "/drop/other", 0644);
  TestClient& user = add_user();
  for (const char* path : {"/drop/a", "/drop/b", "/drop/c", "/drop/d"}) {
    ASSERT_OK(user.create_object(path, make_own_file()));
    ASSERT_OK(user.write_file(path, 0, path));
  }
  ASSERT_OK(user.rename_path("/drop/a", "/drop/b"));
  ASSERT_OK(user.unlink_file("/drop/c"));
  EXPECT_THAT(user.list_directory("/drop"), FailsWith(kEacces));
  ASSERT_OK(user.flush_mutations());
  EXPECT_EQ(owner.list_directory("/drop"), (std::vector<std::string>{"b", "d", "other"}));
  EXPECT_EQ(owner.read_file("/drop/b"), "/drop/a");
}

TEST_F(Integrity, PartialWritesToAWriteOnlyFileKeepItsOtherBytes) {
  for (const size_t size_bytes : {500, 200'000}) {
    const std::string path = fmt::format("/open/log-{}", size_bytes);
    std::string expected = make_content(size_bytes);
    commit_file(1, path, 0622, expected);
    TestClient& user = add_user();
    for (const size_t offset : {size_t{100}, size_t{300}, size_t{5}, size_bytes}) {
      ASSERT_OK(user.write_file(path, offset, "text"));
      expected.replace(offset, 4, "text");
    }
    EXPECT_THAT(user.read_file(path), FailsWith(kEacces));
    ASSERT_OK(user.flush_mutations());
    EXPECT_EQ(owner.read_file(path), expected);
  }
}

TEST_F(Integrity, AMoveOfADirectoryIntoItselfIsRejected) {
  const InodeId outer_id = commit_directory(1, "/open/outer", 0777);
  commit_directory(0, "/open/outer/middle", 0777);
  const InodeId inner_id = commit_directory(2, "/open/outer/middle/inner", 0777);
  const InodeId open_id = owner.get_attributes("/open").value().inode_id;
  TestClient& user = add_user();
  // The client does not notice the cycle, because it is told that `inner` is in the root.
  cluster.get_network().set_message_filter(
      [&](const SimulatedProcess&, const SimulatedProcess& receiver, proto::Message& message) {
        if (&receiver == &user.get_process() && message.shard_reply().has_acquire()) {
          for (auto& object :
               *message.mutable_shard_reply()->mutable_acquire()->mutable_objects()) {
            if (object.inode_id() == inner_id && object.has_access()) {
              object.mutable_access()->set_parent_ids(0, kRootInodeId);
            }
          }
        }
        return true;
      });
  ASSERT_OK(user.get_attributes("/open/outer/middle/inner"));
  ASSERT_OK(user.run_attempt([&](client::Operation& operation) {
    return operation.rename_entry(open_id, "outer", inner_id, "outer",
                                  client::RenameMode::kReplace);
  }));
  const Result<void> result = user.flush_mutations();
  ASSERT_THAT(result, FailsWith(std::errc::io_error));
  EXPECT_THAT(result.error().message,
              HasSubstr(fmt::format("the ancestors of inode_id={} form a cycle", outer_id)));
  expect_clean_file_system();
}

TEST(HotDirectoryTrust, PermittedWritersMakeADirectoryHot) {
  TrustCluster trust;
  const InodeId directory_id = trust.commit_directory(0, "/open", 0777);
  for (int index = 0; index < 4; ++index) {
    TestClient& user = trust.add_user();
    ASSERT_OK(user.get_attributes("/open"));
    ASSERT_OK(user.run_attempt([&](client::Operation& operation) {
      return operation.create_object(directory_id, std::to_string(index), make_own_file())
          .map([](const client::InodeView&) {});
    }));
  }
  const auto is_snapshot = [&](client::Operation& operation) {
    return operation.get_attributes(directory_id).map([](const client::InodeView& view) {
      return !view.is_status_leased;
    });
  };
  EXPECT_EQ(trust.administrators[0]->run_attempt(is_snapshot), true);
}

// The second directory is writable, but beneath one that the users cannot search.
TEST(HotDirectoryTrust, RefusedWritersDoNotChangeTheTimesOfADirectory) {
  TrustCluster trust;
  const InodeId closed_id = trust.commit_directory(0, "/closed", 0700);
  const InodeId hidden_id = trust.commit_directory(0, "/closed/hidden", 0777);
  TestClient& owner = *trust.administrators[0];
  for (const auto& [path, directory_id] :
       {std::pair("/closed", closed_id), std::pair("/closed/hidden", hidden_id)}) {
    const int64_t time_ns = owner.get_attributes(path).value().status.modification_time_ns();
    for (int index = 0; index < 4; ++index) {
      TestClient& user = trust.add_unchecked_user();
      ASSERT_OK(user.get_attributes("/closed"));
      EXPECT_THAT(user.run_attempt([inode_id = directory_id](client::Operation& operation) {
        return operation.create_object(inode_id, "new", make_own_file())
            .map([](const client::InodeView&) {});
      }),
                  FailsWith(kEacces));
      EXPECT_EQ(owner.get_attributes(path).value().status.modification_time_ns(), time_ns) << path;
    }
  }
}

}  // namespace
}  // namespace epochfs
