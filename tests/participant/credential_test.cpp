#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cerrno>
#include <chrono>
#include <functional>
#include <memory>
#include <string>

#include "participant/change_recorder.h"

namespace epochfs::server {
namespace {

using testing::HasSubstr;

constexpr SessionId kAdministrator = 1;
constexpr SessionId kRestricted = 2;
constexpr uint32_t kUserId = 100;
constexpr uint32_t kGroupId = 50;

void add_attribute(proto::Access& access, const std::string& name, const std::string& value) {
  proto::ExtendedAttribute& attribute = *access.add_extended_attributes();
  attribute.set_name(name);
  attribute.set_value(value);
}

// Holds /directory/file, both owned by user 0, under a root that everyone may write.
class RestrictedCredential : public testing::Test {
 protected:
  RestrictedCredential() {
    shard.credentials[kRestricted].add_user_ids(kUserId);
    shard.credentials[kRestricted].add_group_ids(kGroupId);
    administrator.change_access(kRootInodeId).set_mode(0777);
    administrator.write_data(file_id, 0, "secret");
  }

  void commit_modes(uint32_t directory_mode, uint32_t file_mode) {
    administrator.change_access(directory_id).set_mode(directory_mode);
    administrator.change_access(file_id).set_mode(file_mode);
    administrator.commit_changes();
    shard.end_session(kAdministrator);
  }

  int get_error_number(const KeyRange& range, LeaseMode mode) {
    return shard.await_acquire(kRestricted, make_acquire(range, mode)).failure().error_number();
  }

  // Returns the rejection of a part that the restricted session records with `mutate`.
  std::string validate_mutations(const std::function<void(ChangeRecorder&)>& mutate) {
    ChangeRecorder writer(shard, kRestricted);
    writer.acquire_object(directory_id);
    writer.acquire_object(file_id);
    mutate(writer);
    return shard.validate_part(kRestricted, writer.take_part()).rejection();
  }

  std::string validate_creation(const std::function<void(proto::Access&)>& change) {
    return validate_mutations([&](ChangeRecorder& writer) {
      proto::Access& access = writer.change_access(writer.create_object(kRootInodeId, "new"));
      access.set_user_id(kUserId);
      change(access);
    });
  }

  uint64_t read_unleased_size() {
    proto::ShardRequest request;
    request.mutable_acquire()->add_committed_status_ids(file_id);
    const proto::PeerReply reply = shard.send_request(kRestricted, request)->value();
    EXPECT_TRUE(reply.shard().has_acquire());
    const auto& snapshots = reply.shard().acquire().snapshots();
    return snapshots.empty() ? 0 : snapshots.at(0).status().size_bytes();
  }

  FakeShard shard;
  ChangeRecorder administrator{shard, kAdministrator};
  InodeId directory_id = administrator.create_directory(kRootInodeId, "directory");
  InodeId file_id = administrator.create_object(directory_id, "file");
};

TEST_F(RestrictedCredential, GetsTheAttributesButNotTheDataOfAPrivateFile) {
  commit_modes(0755, 0600);
  const proto::PeerReply reply =
      shard.await_acquire(kRestricted, make_prefetch(kRootInodeId, kExclusive));
  const proto::AcquireReply& grant = reply.shard().acquire();
  EXPECT_EQ(grant.objects().at(2).status().size_bytes(), 6);
  EXPECT_FALSE(grant.objects().at(2).has_inline_data());
  EXPECT_EQ(find_mode(grant.leases(), {file_id, kStatusPosition}), kShared);
  EXPECT_EQ(shard.read_blocks(kRestricted, file_id, 0, 1).failure().error_number(), EACCES);
  EXPECT_EQ(get_error_number(make_key_range(file_id, kStatusPosition), kExclusive), EACCES);
}

TEST_F(RestrictedCredential, GetsTheStatusOfAReachableFileWithoutALease) {
  commit_modes(0755, 0600);
  EXPECT_EQ(read_unleased_size(), 6);
}

TEST_F(RestrictedCredential, GetsNoStatusBelowAPrivateDirectory) {
  commit_modes(0700, 0644);
  EXPECT_EQ(read_unleased_size(), 0);
}

TEST_F(RestrictedCredential, ReadsThroughAnAclEntryWithinTheMask) {
  // Version 2, then user::rw-, user:100:rw-, group::---, mask::r-- and other::---.
  add_attribute(administrator.change_access(file_id), "system.posix_acl_access",
                std::string("\2\0\0\0"
                            "\1\0\6\0\xff\xff\xff\xff"
                            "\2\0\6\0\x64\0\0\0"
                            "\4\0\0\0\xff\xff\xff\xff"
                            "\x10\0\4\0\xff\xff\xff\xff"
                            "\x20\0\0\0\xff\xff\xff\xff",
                            44));
  commit_modes(0755, 0640);
  EXPECT_EQ(shard.acquire_range(kRestricted, make_object_range(file_id), kShared)
                .objects()
                .at(0)
                .inline_data(),
            "secret");
  EXPECT_EQ(get_error_number(make_key_range(file_id, kStatusPosition), kExclusive), EACCES);
}

TEST_F(RestrictedCredential, GetsNoEntryOfAPrivateDirectory) {
  commit_modes(0700, 0644);
  proto::AcquireRequest request = make_prefetch(kRootInodeId, kShared);
  *request.add_desired() = make_lease(make_object_range(directory_id), kShared);
  const proto::AcquireReply grant = shard.await_acquire(kRestricted, request).shard().acquire();
  ASSERT_EQ(list_object_ids(grant), (std::vector{kRootInodeId, directory_id}));
  EXPECT_EQ(grant.objects(1).entries_size(), 0);
  EXPECT_EQ(find_mode(grant.leases(), {directory_id, get_entry_position("file")}), kNone);
  EXPECT_EQ(get_error_number(make_key_range(directory_id, get_entry_position("file")), kShared),
            EACCES);
}

TEST_F(RestrictedCredential, LooksUpButDoesNotListASearchOnlyDirectory) {
  administrator.create_object(directory_id, "hidden");
  commit_modes(0711, 0644);
  const KeyRange entries = make_object_range(directory_id, kFirstEntryPosition);
  EXPECT_EQ(get_error_number(entries, kShared), EACCES);
  proto::AcquireRequest request = make_acquire(entries, kShared);
  *request.add_required() =
      make_lease(make_key_range(directory_id, get_entry_position("file")), kShared);
  const proto::Object directory =
      shard.await_acquire(kRestricted, request).shard().acquire().objects().at(0);
  ASSERT_EQ(directory.entries_size(), 1);
  EXPECT_EQ(directory.entries(0).child_id(), file_id);
}

TEST_F(RestrictedCredential, CannotChangeWhatAnotherUserProtects) {
  commit_modes(0755, 0644);
  EXPECT_THAT(validate_mutations([&](auto& writer) { writer.write_data(file_id, 0, "x"); }),
              HasSubstr("may not write"));
  EXPECT_THAT(validate_mutations(
                  [&](auto& writer) { writer.unlink_object(directory_id, "file", file_id); }),
              HasSubstr("may not write"));
  EXPECT_THAT(
      validate_mutations([&](auto& writer) { writer.change_access(file_id).set_mode(0666); }),
      HasSubstr("only user_id=0"));
  EXPECT_THAT(
      validate_mutations([&](auto& writer) { writer.change_access(file_id).set_user_id(kUserId); }),
      HasSubstr("only user_id=0"));
  EXPECT_THAT(validate_mutations([&](auto& writer) {
                add_attribute(writer.change_access(file_id), "user.a", "");
              }),
              HasSubstr("may not change attribute"));
}

TEST_F(RestrictedCredential, CannotCreatePrivilegedObjects) {
  commit_modes(0755, 0644);
  EXPECT_EQ(validate_creation([](auto& access) {
              access.set_mode(06755);
              access.set_group_id(kGroupId);
            }),
            "");
  EXPECT_THAT(validate_creation([](auto& access) { access.set_user_id(0); }),
              HasSubstr("user_id=0"));
  EXPECT_THAT(validate_creation([](auto& access) { access.set_mode(02755); }),
              HasSubstr("group_id=0"));
  EXPECT_THAT(validate_creation([](auto& access) { access.set_device_number(1); }),
              HasSubstr("device_number"));
  EXPECT_THAT(
      validate_creation([](auto& access) { add_attribute(access, "security.capability", "x"); }),
      HasSubstr("may not change attribute"));
}

TEST_F(RestrictedCredential, WritesAnotherUsersSetUserIdFileOnlyByClearingTheBit) {
  commit_modes(0755, 04777);
  EXPECT_THAT(validate_mutations([&](auto& writer) { writer.write_data(file_id, 0, "x"); }),
              HasSubstr("privileged program"));
  EXPECT_EQ(validate_mutations([&](auto& writer) {
              writer.write_data(file_id, 0, "x");
              writer.change_access(file_id).set_mode(0777);
            }),
            "");
}

TEST_F(RestrictedCredential, MovesAnotherUsersFileOutOfItsOwnReadOnlyDirectory) {
  // This is the net effect of `chmod u+w directory; mv directory/file /; chmod u-w directory`.
  administrator.change_access(directory_id).set_user_id(kUserId);
  commit_modes(0555, 0600);
  EXPECT_EQ(validate_mutations([&](auto& writer) {
              writer.unlink_object(directory_id, "file", file_id);
              writer.link_object(kRootInodeId, "file", file_id);
            }),
            "");
}

TEST_F(RestrictedCredential, KeepsNoReferenceToAnUnusedId) {
  commit_modes(0700, 0644);
  const InodeId future_id = file_id + 20000;
  ChangeRecorder writer(shard, 3, 20000);
  const KeyRange access_range = make_key_range(future_id, kAccessPosition);
  EXPECT_EQ(get_error_number(access_range, kReferenced), EINVAL);
  shard.acquire_range(kRestricted, access_range, kShared);
  shard.relinquish_range(kRestricted, access_range, {future_id});
  EXPECT_EQ(shard.count_lease_runs(kRestricted), 0);
}

TEST_F(RestrictedCredential, CannotCreateAnObjectUnderAnIdOfAnotherSession) {
  commit_modes(0755, 0644);
  const InodeId foreign_id = file_id + 1;
  ChangeRecorder writer(shard, kRestricted);
  const InodeId own_id = writer.create_object(kRootInodeId, "new");
  writer.change_access(own_id).set_user_id(kUserId);
  proto::ChangeSet part = writer.take_part();
  EXPECT_EQ(shard.validate_part(kRestricted, part).rejection(), "");

  shard.acquire_range(kRestricted, make_object_range(foreign_id), kEdgeBacked);
  part.mutable_objects(0)->mutable_entries(0)->set_child_id(foreign_id);
  part.mutable_objects(1)->set_inode_id(foreign_id);
  EXPECT_THAT(shard.validate_part(kRestricted, part).rejection(), HasSubstr("not a fresh id"));
}

TEST_F(RestrictedCredential, AsksAgainAboutARemoteParentAfterTheFileChanged) {
  constexpr InodeId kRemoteDirectoryId = make_id(1, 1);
  administrator.commit_changes();
  administrator.unlink_object(directory_id, "file", file_id);
  administrator.change_access(file_id).add_parent_ids(kRemoteDirectoryId);
  commit_modes(0755, 0644);
  ChangeRecorder writer(shard, 3);
  writer.acquire_object(file_id);
  const PendingReply reply =
      shard.send_acquire(kRestricted, make_object_range(file_id), kShared, 9);
  shard.release_recalled_leases();
  ASSERT_EQ(shard.search_checks.size(), 1);

  // The other shard has answered, and its directory is closed before this older writer's change.
  shard.send_acquire(3, make_object_range(file_id), kExclusive, 1);
  writer.write_data(file_id, 0, "hidden");
  writer.commit_changes();
  shard.end_session(3);
  proto::PeerReply answer;
  proto::SearchableDirectory& directory = *answer.mutable_search_check()->add_directories();
  directory.set_inode_id(kRemoteDirectoryId);
  directory.set_is_listable(true);
  shard.search_checks.front()(answer);
  shard.run_for();

  ASSERT_EQ(shard.search_checks.size(), 2);
  EXPECT_FALSE(reply->has_value());
  shard.search_checks.back()({});
  shard.run_for();
  EXPECT_EQ(reply->value().failure().error_number(), EACCES);
}

// The file also has a link on another shard, and session 3 holds its local directory exclusively.
class ContestedHardLink : public RestrictedCredential {
 protected:
  static constexpr InodeId kRemoteDirectoryId = make_id(1, 1);

  PendingReply request_file(uint32_t directory_mode) {
    administrator.commit_changes();
    administrator.change_access(file_id).add_parent_ids(kRemoteDirectoryId);
    commit_modes(directory_mode, 0644);
    writer = std::make_unique<ChangeRecorder>(shard, 3);
    writer->acquire_object(directory_id);
    writer->acquire_object(file_id);
    shard.relinquish_range(3, make_object_range(file_id));
    return shard.send_acquire(kRestricted, make_object_range(file_id), kShared, 9);
  }

  void answer_search_check(size_t index, bool is_searchable) {
    shard.run_for();
    ASSERT_EQ(shard.search_checks.size(), index + 1);
    proto::PeerReply answer;
    if (is_searchable) {
      proto::SearchableDirectory& directory = *answer.mutable_search_check()->add_directories();
      directory.set_inode_id(kRemoteDirectoryId);
      directory.set_is_listable(true);
    }
    shard.search_checks.back()(answer);
    shard.run_for();
  }

  std::unique_ptr<ChangeRecorder> writer;
};

TEST_F(ContestedHardLink, NeedsNoRecallIfAnotherLinkIsReachable) {
  const PendingReply reply = request_file(0700);
  answer_search_check(0, /*is_searchable=*/true);
  ASSERT_TRUE(reply->has_value());
  EXPECT_TRUE(reply->value().shard().has_acquire());
}

TEST_F(ContestedHardLink, IsRecalledIfNoOtherLinkIsReachable) {
  const PendingReply reply = request_file(0755);
  answer_search_check(0, /*is_searchable=*/false);
  EXPECT_FALSE(reply->has_value());
  shard.release_recalled_leases();
  answer_search_check(1, /*is_searchable=*/false);
  EXPECT_TRUE(reply->value().shard().has_acquire());
}

TEST_F(ContestedHardLink, NeedsNoAnswerIfTheLocalLinkIsReachable) {
  const PendingReply reply = request_file(0755);
  shard.end_session(3);
  shard.run_for(std::chrono::seconds(3));
  EXPECT_TRUE(reply->value().shard().has_acquire());
}

TEST_F(ContestedHardLink, WaitsForAnAnswerIfTheLocalLinkIsUnreachable) {
  const PendingReply reply = request_file(0700);
  shard.end_session(3);
  shard.run_for(std::chrono::seconds(3));
  answer_search_check(0, /*is_searchable=*/false);
  shard.run_for(std::chrono::seconds(3));
  EXPECT_FALSE(reply->has_value());
  answer_search_check(1, /*is_searchable=*/true);
  EXPECT_TRUE(reply->value().shard().has_acquire());
}

TEST_F(ContestedHardLink, IsDeniedOnlyAfterTheRequiredRound) {
  const PendingReply reply = request_file(0700);
  answer_search_check(0, /*is_searchable=*/false);
  shard.release_recalled_leases();
  EXPECT_FALSE(reply->has_value());
  answer_search_check(1, /*is_searchable=*/false);
  EXPECT_EQ(reply->value().failure().error_number(), EACCES);
}

TEST_F(ContestedHardLink, DiscardsAnOptionalAnswerAfterTheFileChanged) {
  const PendingReply reply = request_file(0700);
  shard.run_for();
  shard.send_acquire(3, make_object_range(file_id), kExclusive, 1);
  writer->write_data(file_id, 0, "hidden");
  writer->commit_changes();
  shard.end_session(3);
  answer_search_check(0, /*is_searchable=*/true);
  answer_search_check(1, /*is_searchable=*/false);
  answer_search_check(2, /*is_searchable=*/false);
  EXPECT_EQ(reply->value().failure().error_number(), EACCES);
}

}  // namespace
}  // namespace epochfs::server
