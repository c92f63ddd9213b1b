// A restricted client uses objects that it has reached earlier, without a path.
#include <gtest/gtest-spi.h>
#include <linux/posix_acl.h>

#include <bit>
#include <set>

#include "model/posix_acl.h"
#include "storage/record_store.h"
#include "trust/trust_fixture.h"

namespace epochfs {
namespace {

class ReachedObject : public testing::Test, protected TrustCluster {
 protected:
  explicit ReachedObject(std::function<uint64_t()> get_disk_headroom_bytes = {})
      : TrustCluster(/*seed=*/1, /*edge_count=*/0, std::move(get_disk_headroom_bytes)) {}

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

TEST_F(ReachedObject, StaysUsableAfterAMoveBeneathSearchOnlyDirectoriesAndANewSession) {
  commit_directory(0, "/home", 0711);
  commit_directory(1, "/old", 0711);
  commit_file(2, "/old/file", 0666, "data");
  const InodeId other_id = commit_file(2, "/old/other", 0666, "secret");
  const InodeId file_id = open_file("/old/file");
  ASSERT_OK(owner.rename_path("/old/file", "/old/renamed"));
  ASSERT_OK(owner.rename_path("/old", "/home/new"));
  expire_session();
  EXPECT_EQ(read_by_id(user, file_id), "data");
  EXPECT_THAT(read_by_id(user, other_id), FailsWith(kEacces));
  ASSERT_OK(owner.set_attributes("/home", {.mode = 0700}));
  expire_session();
  EXPECT_THAT(read_by_id(user, file_id), FailsWith(kEacces));
}

TEST_F(ReachedObject, StaysUsableAfterAMoveIfItWasPrefetchedOrCreated) {
  commit_directory(0, "/drop", 0711);
  commit_directory(1, "/old", 0777);
  for (int index = 0; index < 20; ++index) {
    commit_file(1, fmt::format("/old/{}", index), 0644, "data");
  }
  ASSERT_OK(user.list_directory("/old"));
  ASSERT_OK(user.create_object("/old/20", make_own_file()));
  ASSERT_OK(user.write_file("/old/20", 0, "data"));
  std::array<InodeId, 21> file_ids{};
  for (size_t index = 0; index < file_ids.size(); ++index) {
    file_ids.at(index) = open_file(fmt::format("/old/{}", index));
  }
  for (size_t index = 0; index < file_ids.size(); ++index) {
    ASSERT_OK(owner.rename_path(fmt::format("/old/{}", index), fmt::format("/drop/{}", index)));
  }
  const InodeId unknown_id = commit_file(1, "/drop/unknown", 0644);
  expire_session();
  for (const InodeId file_id : file_ids) {
    EXPECT_EQ(read_by_id(user, file_id), "data") << file_id;
  }
  EXPECT_THAT(read_by_id(user, unknown_id), FailsWith(kEacces));
}

TEST_F(ReachedObject, HasACommittedStatusOnlyWhileTheWriterOfAnAncestorLeavesItOpen) {
  commit_directory(0, "/a", 0755);
  commit_directory(1, "/a/b", 0755);
  commit_file(1, "/a/b/file", 0666, "");
  const InodeId file_id = open_file("/a/b/file");
  uint64_t size_bytes = 0;
  for (const char* path : {"/a", "/a/b"}) {
    for (const uint32_t mode : {0775, 0700, 0755}) {
      ASSERT_OK(owner.set_attributes(path, {.mode = mode}));
      ASSERT_OK(owner.write_file("/a/b/file", size_bytes++, "x"));
      ASSERT_OK(owner.flush_mutations());
      cluster.run_for(100ms);
      std::optional<uint64_t> read_bytes;
      user.get_client().read_committed_status(file_id, [&](const proto::Status* status) {
        read_bytes = status == nullptr ? 0 : status->size_bytes();
      });
      ASSERT_TRUE(cluster.get_world().run_until([&] { return read_bytes.has_value(); }));
      EXPECT_EQ(read_bytes, mode == 0700 ? 0 : size_bytes) << path;
    }
  }
}

TEST_F(ReachedObject, IsWritableOnlyWhileOneOfItsLinksIsReachable) {
  commit_directory(0, "/a", 0755);
  commit_directory(0, "/a/inner", 0755);
  commit_directory(1, "/b", 0755);
  commit_file(2, "/a/inner/file", 0666);
  ASSERT_OK(owner.link_file("/a/inner/file", "/b/file"));
  const InodeId file_id = open_file("/b/file");
  ASSERT_OK(write_by_id(user, file_id, "1"));
  ASSERT_OK(owner.set_attributes("/a", {.mode = 0700}));
  ASSERT_OK(write_by_id(user, file_id, "2"));
  ASSERT_OK(owner.set_attributes("/b", {.mode = 0700}));
  EXPECT_THAT(write_by_id(user, file_id, "3"), FailsWith(kEacces));
  ASSERT_OK(owner.set_attributes("/b", {.mode = 0755}));
  ASSERT_OK(write_by_id(user, file_id, "4"));
}

TEST_F(ReachedObject, IsReadableAfterItsUnlinkOnlyIfItWasReachableThen) {
  for (const char* directory : {"/open", "/closed", "/moved"}) {
    commit_directory(0, directory, 0755);
    commit_file(1, fmt::format("{}/file", directory), 0644, "public");
  }
  ASSERT_OK(owner.set_attributes("/open", {.mode = 0750, .group_id = kGroupId}));
  const InodeId open_id = open_file("/open/file");
  const InodeId closed_id = open_file("/closed/file");
  const InodeId moved_id = open_file("/moved/file");

  ASSERT_OK(owner.write_file("/open/file", 0, "latest"));
  ASSERT_OK(owner.unlink_file("/open/file"));
  ASSERT_OK(owner.remove_directory("/open"));
  ASSERT_OK(owner.set_attributes("/closed", {.mode = 0700}));
  ASSERT_OK(owner.write_file("/closed/file", 0, "secret"));
  ASSERT_OK(owner.rename_path("/moved/file", "/closed/file"));
  ASSERT_OK(owner.write_file("/closed/file", 0, "secret"));
  ASSERT_OK(owner.unlink_file("/closed/file"));
  ASSERT_OK(owner.remove_directory("/closed"));

  EXPECT_EQ(read_by_id(user, open_id), "latest");
  EXPECT_THAT(read_by_id(user, closed_id), FailsWith(kEacces));
  EXPECT_THAT(read_by_id(user, moved_id), FailsWith(kEacces));
  expect_clean_file_system();
}

TEST_F(ReachedObject, LosesAnotherUsersSetIdBitsInAWriteBack) {
  commit_file(0, "/program", 06777, "old");
  const InodeId file_id = open_file("/program");
  ASSERT_OK(user.run_attempt(
      [&](client::Operation& operation) { return operation.reserve_pages(file_id, 0, 4096); }));
  ASSERT_OK(user.run_attempt([&](client::Operation& operation) {
    return operation.write_data(file_id, 0, "new", {.is_write_back = true});
  }));
  ASSERT_OK(user.flush_mutations());
  user.get_client().release_pages(file_id);
  EXPECT_EQ(owner.read_file("/program"), "new");
  EXPECT_EQ(owner.get_attributes("/program")->access.mode(), 0777);
}

TEST_F(ReachedObject, IsNotWritableByAModifiedClientBeneathAClosedAncestor) {
  commit_directory(0, "/a", 0755);
  const InodeId file_id = commit_file(2, "/a/file", 0666);
  TestClient& client = add_unchecked_user();
  ASSERT_OK(client.write_file("/a/file", 0, "before"));
  ASSERT_OK(client.flush_mutations());
  ASSERT_OK(owner.set_attributes("/a", {.mode = 0700}));
  ASSERT_OK(write_by_id(client, file_id, "after!"));
  EXPECT_EQ(owner.read_file("/a/file"), "before");
}

TEST_F(ReachedObject, IsNotWritableByAModifiedClientBeneathTheClosedAncestorOfAllItsLinks) {
  commit_directory(0, "/a", 0755);
  const InodeId file_id = commit_file(2, "/a/file", 0666);
  ASSERT_OK(owner.link_file("/a/file", "/a/link"));
  TestClient& client = add_unchecked_user();
  ASSERT_OK(client.write_file("/a/file", 0, "before"));
  ASSERT_OK(client.flush_mutations());
  ASSERT_OK(owner.set_attributes("/a", {.mode = 0700}));
  ASSERT_OK(write_by_id(client, file_id, "after!"));
  const std::string content = owner.read_file("/a/file").value();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(content, "before") << "bug 48", "after!");
}

TEST_F(ReachedObject, IsNotWritableByAModifiedClientThatHasMovedItBeneathAnAncestor) {
  commit_directory(0, "/source", 0777);
  commit_directory(0, "/target", 0777);
  commit_directory(1, "/source/a", 0777);
  const InodeId file_id = commit_file(2, "/source/a/file", 0666);
  TestClient& client = add_unchecked_user();
  ASSERT_OK(client.write_file("/source/a/file", 0, "before"));
  ASSERT_OK(client.flush_mutations());
  ASSERT_OK(client.rename_path("/source/a", "/target/a"));
  ASSERT_OK(client.flush_mutations());
  ASSERT_OK(owner.set_attributes("/target", {.mode = 0700}));
  ASSERT_OK(write_by_id(client, file_id, "after!"));
  EXPECT_EQ(owner.read_file("/target/a/file"), "before");
}

// A mapping with stores that the next recall of their files writes back.
class MappedPages final : public client::UpperCache {
 public:
  void store_pages(TestClient& writer, InodeId file_id) {
    writer_ = &writer;
    ASSERT_OK(writer.run_attempt(
        [&](client::Operation& operation) { return operation.reserve_pages(file_id, 0, 4096); }));
    file_ids_.insert(file_id);
  }

  void invalidate_ranges(std::vector<KeyRange> /*ranges*/, Task on_done) override {
    writer_->get_process().post_task(std::move(on_done));
  }

  bool write_back_ranges(const std::vector<KeyRange>& ranges, Task on_done) override {
    if (file_ids_.empty()) {
      return false;
    }
    writer_->get_process().start_timer(500ms, [this, ranges, on_done = std::move(on_done)] {
      for (const KeyRange& range : ranges) {
        write_back_file(range.begin.inode_id);
      }
      on_done();
    });
    return true;
  }

  void write_back_file(InodeId file_id) {
    if (file_ids_.erase(file_id) != 0) {
      const auto outcome = writer_->start_attempt([file_id](client::Operation& operation) {
        return operation.write_data(file_id, 0, "stored", {.is_write_back = true});
      });
      EXPECT_THAT(*outcome, testing::Optional(Succeeds()));
      writer_->get_client().release_pages(file_id);
    }
  }

 private:
  TestClient* writer_ = nullptr;
  std::set<InodeId> file_ids_;
};

// The servers must accept each store of an unmodified mount that preceded the closing.
class StoreBeforeClosing : public ReachedObject {
 protected:
  ~StoreBeforeClosing() override { writer.crash_client(); }

  void expect_store(InodeId file_id) {
    pages.write_back_file(file_id);
    EXPECT_THAT(writer.flush_mutations(), Succeeds());
    EXPECT_EQ(read_by_id(owner, file_id), "stored");
  }

  MappedPages pages;
  TestClient& writer = cluster.add_client({.client = {.memory_limit_bytes = 4 * kMiB},
                                           .callbacks = {.upper_cache = &pages},
                                           .credential = make_user_credential()});
};

TEST_F(StoreBeforeClosing, IsCommittedAfterItsPinsHaveExpired) {
  commit_directory(0, "/a", 0755);
  const InodeId file_id = commit_file(1, "/a/file", 0666);
  pages.store_pages(writer, file_id);
  cluster.run_for(60s);
  ASSERT_OK(owner.set_attributes("/a", {.mode = 0700}));
  expect_store(file_id);
}

TEST_F(StoreBeforeClosing, IsCommittedAfterItsAncestorWasEvicted) {
  commit_directory(0, "/a", 0755);
  commit_directory(2, "/large", 0755);
  const InodeId file_id = commit_file(1, "/a/file", 0666);
  pages.store_pages(writer, file_id);
  client::CreateOptions options = make_own_file();
  options.extended_attributes.emplace_back().set_name("user.large");
  options.extended_attributes.back().set_value(std::string(60 * kKiB, 'x'));
  for (int index = 0; index < 120; ++index) {
    const auto large_id =
        administrators[2]->create_object(fmt::format("/large/{}", index), options);
    ASSERT_OK(get_mode_by_id(writer, large_id.value()));
  }
  ASSERT_OK(owner.set_attributes("/a", {.mode = 0700}));
  expect_store(file_id);
}

TEST_F(StoreBeforeClosing, IsCommittedIfItRacesWithTheWriteBackOfAnotherFile) {
  const InodeId directory_id = commit_directory(0, "/a", 0755);
  const InodeId first_id = commit_file(1, "/a/first", 0666);
  const InodeId second_id = commit_file(1, "/a/second", 0666);
  ASSERT_OK(write_by_id(writer, second_id, "leased"));
  pages.store_pages(writer, first_id);
  const auto closing = owner.start_attempt([&](client::Operation& operation) {
    return operation.set_attributes(directory_id, {.mode = 0700});
  });
  cluster.run_for(200ms);
  pages.store_pages(writer, second_id);
  ASSERT_TRUE(cluster.get_world().run_until([&] { return closing->has_value(); }));
  expect_store(first_id);
  expect_store(second_id);
}

TEST_F(StoreBeforeClosing, CannotDelayItForEverWithFurtherFiles) {
  const InodeId directory_id = commit_directory(0, "/a", 0755);
  std::vector<InodeId> file_ids(20);
  for (size_t index = 0; index < file_ids.size(); ++index) {
    file_ids[index] = commit_file(1, fmt::format("/a/{}", index), 0666);
  }
  for (const InodeId file_id : file_ids) {
    ASSERT_OK(write_by_id(writer, file_id, "leased"));
  }
  // With this file, which no pass includes, each pass takes 500 ms.
  pages.store_pages(writer, commit_file(2, "/other", 0666));
  pages.store_pages(writer, file_ids.front());
  const auto closing = owner.start_attempt([&](client::Operation& operation) {
    return operation.set_attributes(directory_id, {.mode = 0700});
  });
  for (const InodeId file_id : file_ids) {
    writer.start_attempt(
        [=](client::Operation& operation) { return operation.reserve_pages(file_id, 0, 4096); });
    cluster.run_for(200ms);
  }
  EXPECT_THAT(*closing, testing::Optional(Succeeds()));
}

TEST_F(StoreBeforeClosing, IsCommittedAfterTheRemovalOfItsLastReachableLink) {
  commit_directory(0, "/closed", 0700);
  commit_directory(0, "/open", 0777);
  const InodeId file_id = commit_file(1, "/open/file", 0666);
  ASSERT_OK(owner.link_file("/open/file", "/closed/file"));
  ASSERT_OK(writer.get_attributes("/open/file"));
  pages.store_pages(writer, file_id);
  ASSERT_OK(writer.unlink_file("/open/file"));
  ASSERT_OK(writer.flush_mutations());
  expect_store(file_id);
}

// Admits the owner, the group and 8,000 users.
std::string make_large_acl(uint32_t first_user_id, uint32_t user_count = 8000) {
  std::string acl("\2\0\0\0", 4);
  const auto add_entry = [&](uint16_t tag, uint16_t permission_bits, uint32_t id = UINT32_MAX) {
    const auto bytes =
        std::bit_cast<std::array<char, sizeof(AclEntry)>>(AclEntry{tag, permission_bits, id});
    acl.append(bytes.begin(), bytes.end());
  };
  add_entry(ACL_USER_OBJ, 7);
  for (uint32_t user_id = first_user_id; user_id < first_user_id + user_count; ++user_id) {
    add_entry(ACL_USER, 5, user_id);
  }
  add_entry(ACL_GROUP_OBJ, 5);
  add_entry(ACL_MASK, 5);
  add_entry(ACL_OTHER, 0);
  return acl;
}

TEST_F(ReachedObject, IsDeniedAfterAnUnlinkBeneathADirectoryThatExcludesItsGroup) {
  commit_directory(0, "/a", 0755);
  commit_file(0, "/a/file", 0644);
  const InodeId file_id = open_file("/a/file");
  ASSERT_OK(owner.set_attributes("/a", {.mode = 0705, .group_id = kGroupId}));
  ASSERT_OK(owner.unlink_file("/a/file"));
  EXPECT_THAT(read_by_id(user, file_id), FailsWith(kEacces));
}

class OrphanBeneathLargeAcls : public ReachedObject {
 protected:
  using ReachedObject::ReachedObject;

  // Returns the path of the lowest directory.
  std::string commit_directories(uint32_t directory_count) {
    std::string path;
    for (uint32_t index = 0; index < directory_count; ++index) {
      commit_directory(0, path += "/a", 0750);
      const std::string value = make_large_acl(1000 + (10000 * index));
      const client::ExtendedAttributeChange acl{kAccessAclName, value};
      EXPECT_TRUE(owner.set_attributes(path, {.group_id = kGroupId, .extended_attribute = acl}));
    }
    return path;
  }

  InodeId make_orphan(const std::string& path) {
    commit_file(0, path, 0644, "public");
    const InodeId file_id = open_file(path);
    EXPECT_TRUE(owner.unlink_file(path));
    return file_id;
  }

  uint64_t count_ancestor_bytes() {
    cluster.run_for(5s);
    const auto records =
        storage::make_record_store(*cluster.wait_for_leader(0).find_service(0)->store, kMiB);
    uint64_t size_bytes = 0;
    records->scan_range("N", "O", [&](std::string_view, std::string_view value) {
      size_bytes += value.size();
      return true;
    });
    return size_bytes;
  }
};

TEST_F(OrphanBeneathLargeAcls, IsReadableBeneathSixteen) {
  EXPECT_EQ(read_by_id(user, make_orphan(commit_directories(16) + "/file")), "public");
}

TEST_F(OrphanBeneathLargeAcls, IsReadableBeneathSeventeen) {
  EXPECT_EQ(read_by_id(user, make_orphan(commit_directories(17) + "/file")), "public");
  EXPECT_LT(count_ancestor_bytes(), kMiB);
}

// The user passes /a only through its group id, and /a/a only through its user id.
TEST_F(OrphanBeneathLargeAcls, IsReadableIfSummarizedAncestorsAdmitDifferentIds) {
  const std::string path = commit_directories(18) + "/file";
  const std::string value = make_large_acl(kUserId);
  const client::ExtendedAttributeChange acl{kAccessAclName, value};
  ASSERT_OK(owner.set_attributes("/a/a", {.group_id = kOtherGroupId, .extended_attribute = acl}));
  const Result<std::string> content = read_by_id(user, make_orphan(path));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(content, testing::Not(FailsWith(kEacces))) << "bug 314",
                          "bug 314");
}

TEST_F(OrphanBeneathLargeAcls, IsDeniedIfASummarizedAncestorWasClosed) {
  const std::string path = commit_directories(18) + "/file";
  commit_file(0, path, 0644, "public");
  const InodeId file_id = open_file(path);
  ASSERT_OK(owner.set_attributes("/a", {.group_id = kOtherGroupId}));
  ASSERT_OK(owner.unlink_file(path));
  EXPECT_THAT(read_by_id(user, file_id), FailsWith(kEacces));
}

TEST_F(OrphanBeneathLargeAcls, SharesTheirRecordsUntilTheLastOneIsClosed) {
  const std::string path = commit_directories(1) + "/file";
  const InodeId first_id = make_orphan(path);
  const InodeId second_id = make_orphan(path);
  EXPECT_THAT(count_ancestor_bytes(), testing::AllOf(testing::Gt(64000), testing::Lt(65000)));

  user.get_client().drop_references(first_id, 1);
  EXPECT_GT(count_ancestor_bytes(), 64000);
  EXPECT_EQ(read_by_id(user, second_id), "public");
  user.get_client().drop_references(second_id, 1);
  EXPECT_EQ(count_ancestor_bytes(), 0);
}

class OrphanOnAFullDisk : public OrphanBeneathLargeAcls {
 protected:
  explicit OrphanOnAFullDisk(std::shared_ptr<uint64_t> headroom = std::make_shared<uint64_t>(kGiB))
      : OrphanBeneathLargeAcls([headroom] { return *headroom; }), headroom_bytes(headroom) {}

  InodeId make_orphan_on_full_disk(const std::string& path) {
    commit_file(0, path, 0644, "public");
    const InodeId file_id = open_file(path);
    *headroom_bytes = 0;
    cluster.run_for(2s);
    EXPECT_TRUE(owner.unlink_file(path));
    EXPECT_TRUE(owner.flush_mutations());
    return file_id;
  }

  std::shared_ptr<uint64_t> headroom_bytes;
};

TEST_F(OrphanOnAFullDisk, StoresNoNewLargeAclAndIsDenied) {
  const InodeId file_id = make_orphan_on_full_disk(commit_directories(1) + "/file");
  EXPECT_THAT(count_ancestor_bytes(), testing::AllOf(testing::Gt(0), testing::Lt(100)));
  EXPECT_THAT(read_by_id(user, file_id), FailsWith(kEacces));
}

TEST_F(OrphanOnAFullDisk, SharesAStoredAcl) {
  const std::string path = commit_directories(1) + "/file";
  make_orphan(path);
  ASSERT_OK(owner.flush_mutations());
  ASSERT_GT(count_ancestor_bytes(), 64000);
  EXPECT_EQ(read_by_id(user, make_orphan_on_full_disk(path)), "public");
}

TEST_F(OrphanOnAFullDisk, StoresSmallAncestors) {
  commit_directory(0, "/a", 0750);
  ASSERT_OK(owner.set_attributes("/a", {.group_id = kGroupId}));
  EXPECT_EQ(read_by_id(user, make_orphan_on_full_disk("/a/file")), "public");
}

TEST_F(OrphanOnAFullDisk, StoresSmallAclsOnlyUpToATotal) {
  constexpr uint32_t kFileCount = 200;
  const auto set_acl = [&](uint32_t index) {
    const std::string acl = make_large_acl(1000 + index, 220);
    ASSERT_OK(owner.set_attributes(
        "/a", {.group_id = kGroupId,
               .extended_attribute = client::ExtendedAttributeChange{kAccessAclName, acl}}));
  };
  const auto get_path = [](uint32_t index) { return "/a/" + std::to_string(index); };
  const auto unlink_file = [&](uint32_t index) {
    set_acl(index);
    ASSERT_OK(owner.unlink_file(get_path(index)));
    ASSERT_OK(owner.flush_mutations());
  };
  commit_directory(0, "/a", 0750);
  set_acl(0);
  std::vector<InodeId> file_ids;
  for (uint32_t index = 0; index <= kFileCount; ++index) {
    commit_file(0, get_path(index), 0644, "public");
    file_ids.push_back(open_file(get_path(index)));
  }
  *headroom_bytes = 0;
  cluster.run_for(2s);
  for (uint32_t index = 0; index < kFileCount; ++index) {
    unlink_file(index);
  }
  EXPECT_THAT(count_ancestor_bytes(),
              testing::AllOf(testing::Gt(250 * kKiB), testing::Lt(270 * kKiB)));
  EXPECT_EQ(read_by_id(user, file_ids[0]), "public");

  user.get_client().drop_references(file_ids[0], 1);
  cluster.run_for(5s);
  unlink_file(kFileCount);
  EXPECT_EQ(read_by_id(user, file_ids[kFileCount]), "public");
}

TEST_F(ReachedObject, IsReadableAfterItsUnlinkBeneathALargeAclThatAdmitsItsGroup) {
  const std::string acl = make_large_acl(1000);
  commit_directory(0, "/a", 0750);
  ASSERT_OK(owner.set_attributes(
      "/a", {.group_id = kGroupId,
             .extended_attribute = client::ExtendedAttributeChange{kAccessAclName, acl}}));
  commit_file(0, "/a/file", 0644, "public");
  const InodeId file_id = open_file("/a/file");
  ASSERT_OK(owner.unlink_file("/a/file"));
  EXPECT_EQ(read_by_id(user, file_id), "public");
}

}  // namespace
}  // namespace epochfs
