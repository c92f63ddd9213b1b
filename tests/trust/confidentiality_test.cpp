#include <algorithm>
#include <array>
#include <string>
#include <vector>

#include "model/limits.h"
#include "proto/message.pb.h"
#include "runtime/timer.h"
#include "trust/trust_fixture.h"

namespace epochfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The shards of /top, /top/middle and /top/middle/file.
using Placement = std::array<ShardId, 3>;

class HiddenSubtree : public testing::TestWithParam<Placement>, protected TrustCluster {
 protected:
  InodeId top_id = commit_directory(GetParam()[0], "/top", 0755);
  InodeId middle_id = commit_directory(GetParam()[1], "/top/middle", 0777);
  InodeId file_id = commit_file(GetParam()[2], "/top/middle/file", 0666, "old");
  TestClient& owner = *administrators[0];
  TestClient& user = add_unchecked_user();
};

INSTANTIATE_TEST_SUITE_P(Shards, HiddenSubtree,
                         testing::Values(Placement{0, 0, 0}, Placement{1, 1, 2},
                                         Placement{1, 2, 1}));

TEST_P(HiddenSubtree, IsUnreachableByLookupAndByInodeId) {
  ASSERT_OK(owner.set_attributes("/top", {.mode = 0700}));
  EXPECT_EQ(get_mode_by_id(user, top_id), 0700U);
  EXPECT_THAT(user.read_file("/top/middle/file"), FailsWith(kEacces));
  EXPECT_THAT(user.list_directory("/top"), FailsWith(kEacces));
  EXPECT_THAT(get_mode_by_id(user, middle_id), FailsWith(kEacces));
  EXPECT_THAT(read_by_id(user, file_id), FailsWith(kEacces));
  EXPECT_THAT(write_by_id(user, file_id, "new"), FailsWith(kEacces));
}

TEST_P(HiddenSubtree, FailsAStatusReadThatNeedsNoLease) {
  ASSERT_OK(owner.set_attributes("/top", {.mode = 0700}));
  for (const InodeId inode_id : {middle_id, file_id}) {
    const auto read_size = [=](client::Operation& operation) {
      operation.set_status_lease_optional(true);
      return operation.get_attributes(inode_id).map(
          [](const client::InodeView& view) { return view.status->size_bytes(); });
    };
    EXPECT_THAT(user.run_attempt(read_size), FailsWith(kEacces));
  }
}

TEST_P(HiddenSubtree, FailsAnOperationThatLosesAnEarlierLeaseBeforeEachDenial) {
  const InodeId contended_id = commit_file(GetParam()[2], "/contended", 0666);
  ASSERT_OK(owner.set_attributes("/top", {.mode = 0700}));
  Timer change_timer(owner.get_process());
  change_timer.start_periodic(5ms, [&] {
    owner.start_attempt([=](client::Operation& operation) {
      return operation.set_attributes(contended_id, {.mode = 0644}).map([](const auto&) {});
    });
  });
  const auto read_files = [&](client::Operation& operation) -> Result<std::string> {
    RETURN_IF_ERROR(operation.get_access(contended_id));
    return operation.read_data(file_id, 0, 3);
  };
  const Duration start_time = cluster.get_world().get_elapsed_time();
  EXPECT_THAT(user.run_attempt(read_files), FailsWith(kEacces));
  EXPECT_LT(cluster.get_world().get_elapsed_time() - start_time, 2s);
}

TEST_P(HiddenSubtree, IsOmittedFromPrefetchesAndDesiredRanges) {
  ASSERT_OK(owner.set_attributes("/top", {.mode = 0744}));
  ASSERT_OK(owner.flush_mutations());
  cluster.run_for(60s);
  for (ShardId shard_id = 0; shard_id < 3; ++shard_id) {
    const SessionId session_id = user.get_status().session_id;
    proto::Message request;
    request.mutable_shard_request()->set_session_id(session_id);
    request.mutable_shard_request()->set_shard_id(shard_id);
    proto::AcquireRequest& acquire = *request.mutable_shard_request()->mutable_acquire();
    acquire.mutable_prefetch()->set_mode(proto::LEASE_MODE_SHARED);
    acquire.mutable_prefetch()->set_record_limit(100);
    acquire.mutable_prefetch()->mutable_speculation();
    for (const InodeId inode_id : {kRootInodeId, top_id, middle_id, file_id}) {
      acquire.mutable_prefetch()->add_root_inode_ids(inode_id);
      *acquire.add_desired() = make_lease(make_object_range(inode_id), proto::LEASE_MODE_SHARED);
    }
    const proto::Message reply = send_request(user, get_shard_id(session_id), request);
    ASSERT_TRUE(reply.shard_reply().has_acquire()) << reply.ShortDebugString();
    std::vector<InodeId> inode_ids;
    for (const proto::Object& object : reply.shard_reply().acquire().objects()) {
      inode_ids.push_back(object.inode_id());
    }
    EXPECT_EQ(std::erase(inode_ids, top_id), shard_id == GetParam()[0] ? 1 : 0);
    std::erase(inode_ids, kRootInodeId);
    EXPECT_THAT(inode_ids, IsEmpty());
  }
}

TEST_P(HiddenSubtree, HidesWhatIsWrittenAfterAChangeOfModeOrOwner) {
  ASSERT_OK(owner.set_attributes("/top", {.mode = 0700, .user_id = kUserId}));
  EXPECT_EQ(user.read_file("/top/middle/file"), "old");
  ASSERT_OK(owner.set_attributes("/top", {.user_id = kOtherUserId}));
  ASSERT_OK(owner.write_file("/top/middle/file", 0, "secret"));
  EXPECT_THAT(read_by_id(user, file_id), FailsWith(kEacces));
  ASSERT_OK(owner.set_attributes("/top", {.mode = 0755}));
  EXPECT_EQ(read_by_id(user, file_id), "secret");
}

TEST_P(HiddenSubtree, HidesWhatIsWrittenAfterAMove) {
  commit_directory(0, "/private", 0700);
  EXPECT_EQ(user.read_file("/top/middle/file"), "old");
  ASSERT_OK(owner.rename_path("/top", "/private/top"));
  ASSERT_OK(owner.write_file("/private/top/middle/file", 0, "secret"));
  EXPECT_THAT(read_by_id(user, file_id), FailsWith(kEacces));
}

TEST_P(HiddenSubtree, RefusesBlocksUnderAnEarlierLease) {
  const std::string content = make_content(8 * kMiB);
  ASSERT_OK(owner.write_file("/top/middle/file", 0, content));
  EXPECT_EQ(read_by_id(user, file_id, kBlockBytes), content.substr(kBlockBytes, 4096));
  ASSERT_OK(owner.set_attributes("/top", {.mode = 0700}));
  EXPECT_THAT(read_by_id(user, file_id, 7 * kMiB), FailsWith(kEacces));
}

TEST_P(HiddenSubtree, BelowASearchOnlyDirectoryNeedsTheName) {
  ASSERT_OK(owner.set_attributes("/top", {.mode = 0711}));
  EXPECT_THAT(user.list_directory("/top"), FailsWith(kEacces));
  EXPECT_THAT(read_by_id(user, file_id), FailsWith(kEacces));
  EXPECT_EQ(user.read_file("/top/middle/file"), "old");
  EXPECT_THAT(user.get_attributes("/top/absent"), FailsWith(std::errc::no_such_file_or_directory));
}

TEST_P(HiddenSubtree, ExposesAFileOnlyThroughAReachableLink) {
  commit_directory(GetParam()[2], "/public", 0755);
  ASSERT_OK(owner.set_attributes("/top", {.mode = 0700}));
  ASSERT_OK(owner.link_file("/top/middle/file", "/public/file"));
  EXPECT_EQ(user.read_file("/public/file"), "old");
  ASSERT_OK(user.write_file("/public/file", 0, "new"));
  ASSERT_OK(user.save_mutations());
  EXPECT_EQ(owner.read_file("/top/middle/file"), "new");
  ASSERT_OK(owner.unlink_file("/public/file"));
  EXPECT_THAT(read_by_id(user, file_id), FailsWith(kEacces));
}

TEST_P(HiddenSubtree, KeepsAnUnlinkedFileOnlyForThoseWhoHaveItOpen) {
  EXPECT_EQ(user.read_file("/top/middle/file"), "old");
  user.get_client().add_reference(file_id);
  ASSERT_OK(owner.unlink_file("/top/middle/file"));
  EXPECT_EQ(read_by_id(user, file_id), "old");
  EXPECT_THAT(read_by_id(add_user(), file_id), FailsWith(kEacces));
}

class Confidentiality : public testing::Test, protected TrustCluster {};

TEST_F(Confidentiality, TheServersEnforceADenialByGroup) {
  commit_file(0, "/file", 0606, make_content(kMiB));
  commit_directory(0, "/directory", 0707);
  commit_file(0, "/directory/file", 0666);
  for (const char* path : {"/file", "/directory"}) {
    ASSERT_OK(administrators[0]->set_attributes(path, {.group_id = kGroupId}));
  }
  TestClient& user = add_unchecked_user();
  EXPECT_THAT(user.read_file("/file"), FailsWith(kEacces));
  EXPECT_THAT(user.read_file("/directory/file"), FailsWith(kEacces));
  EXPECT_THAT(user.write_file("/file", 2 * kMiB, "changed"), FailsWith(kEacces));
}

TEST_F(Confidentiality, ADenialByGroupRejectsNoEpochOfFormatVersion4) {
  commit_file(0, "/file", 0606, "old");
  ASSERT_OK(administrators[0]->set_attributes("/file", {.group_id = kGroupId}));
  cluster.get_network().set_message_filter([](const auto&, const auto&, proto::Message& message) {
    if (message.has_open_session()) {
      message.mutable_open_session()->set_max_format_version(4);
    }
    return true;
  });
  TestClient& user = add_user();
  ASSERT_OK(user.write_file("/file", 0, "new"));
  ASSERT_OK(user.flush_mutations());
  EXPECT_EQ(administrators[0]->read_file("/file"), "new");
}

TEST_F(Confidentiality, APrivateFileShowsItsAttributesButNoDataOrAttributeValues) {
  commit_directory(0, "/shared", 0777);
  commit_file(1, "/shared/small", 0600);
  commit_file(1, "/shared/large", 0600, make_content(kMiB));
  TestClient& owner = *administrators[1];
  for (const char* name : {"trusted.key", "user.key"}) {
    ASSERT_OK(owner.set_attributes("/shared/small", {.extended_attribute = {{name, "secret"}}}));
  }
  TestClient& user = add_unchecked_user();
  EXPECT_THAT(user.read_file("/shared/small"), FailsWith(kEacces));
  EXPECT_THAT(user.read_file("/shared/large"), FailsWith(kEacces));
  const auto list_values = [](TestClient& client, std::string_view path) {
    const proto::Access access = client.get_attributes(path).value().access;
    std::vector<std::string> values;
    for (const proto::ExtendedAttribute& attribute : access.extended_attributes()) {
      values.push_back(attribute.value());
    }
    return values;
  };
  EXPECT_THAT(list_values(user, "/shared/small"), ElementsAre("", ""));

  ASSERT_OK(user.rename_path("/shared/small", "/shared/renamed"));
  ASSERT_OK(user.flush_mutations());
  EXPECT_THAT(list_values(owner, "/shared/renamed"), ElementsAre("secret", "secret"));
  expect_clean_file_system();
}

TEST_F(Confidentiality, ALookupThatRacesWithAnUnlinkIsNotDenied) {
  TestClient& owner = *administrators[1];
  TestClient& user = add_user();
  const InodeId top_id = commit_directory(1, "/top", 0755);
  for (Duration delay = 0ms; delay < 100ms; delay += 5ms) {
    // The open file outlives its name, and is then out of the user's reach.
    const InodeId file_id = commit_file(1, "/top/file", 0644);
    owner.get_client().add_reference(file_id);
    // The user keeps the name, and must request the attributes again.
    ASSERT_OK(user.get_attributes("/top/file"));
    ASSERT_OK(owner.set_attributes("/top/file", {.mode = 0444}));
    const auto unlink = owner.start_attempt(
        [&](client::Operation& operation) { return operation.unlink_file(top_id, "file"); });
    cluster.run_for(delay);
    EXPECT_THAT(user.get_attributes("/top/file"),
                testing::AnyOf(Succeeds(), FailsWith(std::errc::no_such_file_or_directory)));
    ASSERT_TRUE(cluster.get_world().run_until([&] { return unlink->has_value(); }, 60s));
  }
}

TEST_F(Confidentiality, ADeniedReadOfARemovedFileFailsNoOtherCall) {
  const InodeId top_id = commit_directory(1, "/top", 0777);
  const InodeId file_id = commit_file(1, "/top/file", 0666, make_content(4 * kMiB));
  const InodeId other_id = commit_directory(2, "/other", 0755);
  administrators[1]->get_client().add_reference(file_id);
  TestClient& user = add_user();
  bool is_delayed = false;
  cluster.get_network().set_hooks({.draw_fault = [&](const Transmission& transmission) {
    const bool is_first_read =
        transmission.message.shard_request().has_read_blocks() && !std::exchange(is_delayed, true);
    return DeliveryFault{.delay = is_first_read ? 1s : 0s};
  }});
  const auto outcome = user.start_attempt([&](client::Operation& operation) -> Result<InodeId> {
    const Result<InodeId> inode_id = resolve_path(operation, "/top/file");
    if (!inode_id && inode_id.error().code == std::errc::no_such_file_or_directory) {
      return resolve_path(operation, "/other");
    }
    RETURN_IF_ERROR(inode_id);
    RETURN_IF_ERROR(operation.read_data(*inode_id, 2 * kMiB, kMiB));
    return *inode_id;
  });
  ASSERT_TRUE(cluster.get_world().run_until([&] { return is_delayed; }));
  // The second path then needs a lease.
  ASSERT_OK(administrators[2]->set_attributes("/other", {.mode = 0555}));
  ASSERT_OK(user.run_attempt(
      [&](client::Operation& operation) { return operation.unlink_file(top_id, "file"); }));
  ASSERT_OK(user.flush_mutations());
  cluster.run_for(2s);
  cluster.get_network().set_hooks({});
  EXPECT_EQ(outcome->value(), other_id);
}

TEST_F(Confidentiality, StatusFollowsNoNameForARestrictedCredential) {
  commit_directory(0, "/private", 0700);
  commit_file(0, "/private/file", 0644);
  TestClient& user = add_user();
  ASSERT_OK(user.get_attributes("/"));
  proto::Message request;
  proto::PathQuery& query = *request.mutable_cluster_status_request()->mutable_path_query();
  query.set_inode_id(kRootInodeId);
  query.add_names("private");
  query.add_names("file");
  const auto count_resolved_names = [&](TestClient& client) {
    return send_request(client, 2, request)
        .cluster_status_reply()
        .shards(0)
        .path_report()
        .resolved_name_count();
  };
  EXPECT_EQ(count_resolved_names(*administrators[2]), 2);
  EXPECT_EQ(count_resolved_names(user), 0);
}

TEST_F(Confidentiality, StatusNamesTheHoldersOfAnObjectOnlyToOneOfThem) {
  commit_directory(0, "/private", 0700);
  commit_file(0, "/private/file", 0644);
  const InodeId file_id = administrators[0]->get_attributes("/private/file")->inode_id;
  TestClient& user = add_user();
  ASSERT_OK(user.get_attributes("/"));
  const auto count_holders = [&](TestClient& client, InodeId inode_id) {
    proto::Message request;
    request.mutable_cluster_status_request()->mutable_path_query()->set_inode_id(inode_id);
    return send_request(client, get_shard_id(client.get_status().session_id), request)
        .cluster_status_reply()
        .shards(0)
        .path_report()
        .holders_size();
  };
  EXPECT_EQ(count_holders(*administrators[2], file_id), 1);
  EXPECT_EQ(count_holders(user, file_id), 0);
  EXPECT_GE(count_holders(user, kRootInodeId), 2);
}

TEST_F(Confidentiality, StatusOmitsTheBlockersOfOtherCredentials) {
  commit_directory(0, "/private", 0700);
  commit_file(0, "/private/file", 0644);
  TestClient& user = add_user();
  ASSERT_OK(user.get_attributes("/"));
  administrators[0]->crash_client();
  administrators[1]->start_attempt(
      [](client::Operation& operation) { return resolve_path(operation, "/private/file"); });
  cluster.run_for(1s);
  proto::Message request;
  request.mutable_cluster_status_request()->set_include_waiters(true);
  const auto count_blockers = [&](TestClient& client) {
    return send_request(client, 2, request).cluster_status_reply().shards(0).blockers_size();
  };
  EXPECT_EQ(count_blockers(*administrators[2]), 1);
  EXPECT_EQ(count_blockers(user), 0);
}

}  // namespace
}  // namespace epochfs
