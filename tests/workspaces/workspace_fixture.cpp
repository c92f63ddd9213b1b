#include "workspaces/workspace_fixture.h"

#include "client/link/reply_error.h"
#include "simulated_cluster/snapshot_content.h"

namespace epochfs {
namespace {

Result<proto::Message> send_root_request(SimulatedCluster& cluster, const proto::Message& request) {
  ASSIGN_OR_RETURN(proto::Message reply, cluster.send_request(kRootShardId, request));
  if (reply.has_failure()) {
    return tl::unexpected(client::get_reply_error(reply));
  }
  return reply;
}

}  // namespace

PendingReply start_root_request(TestClient& client, const proto::Message& request) {
  auto reply = std::make_shared<PendingReply::element_type>();
  client.get_client().send_request(kRootShardId, request,
                                   [reply](auto result) { *reply = std::move(result); });
  return reply;
}

Result<proto::Message> wait_for_reply(SimulatedCluster& cluster, const PendingReply& reply) {
  std::ignore = cluster.get_world().run_until([&] { return reply->has_value(); }, 5min);
  return reply->value_or(make_error(std::errc::timed_out, "the request was not answered"));
}

proto::Message make_creation_request(const std::string& name, proto::SnapshotKind kind) {
  proto::Message message;
  proto::CreateSnapshotRequest& request = *message.mutable_snapshot_request()->mutable_create();
  request.set_name(name);
  request.set_kind(kind);
  request.set_request_id(std::hash<std::string>()(name));
  return message;
}

Result<uint64_t> create_snapshot(SimulatedCluster& cluster, const std::string& name,
                                 proto::SnapshotKind kind) {
  ASSIGN_OR_RETURN(const proto::Message reply,
                   send_root_request(cluster, make_creation_request(name, kind)));
  return reply.snapshot_catalog().snapshots(0).number();
}

Result<void> delete_snapshot(SimulatedCluster& cluster, uint64_t number) {
  proto::Message request;
  request.mutable_snapshot_request()->set_deleted_number(number);
  RETURN_IF_ERROR(send_root_request(cluster, request));
  return {};
}

Result<void> schedule_snapshots(SimulatedCluster& cluster, Duration interval, uint32_t keep_count) {
  proto::Message request;
  request.mutable_snapshot_request()->mutable_schedule()->set_interval_ms(interval / 1ms);
  request.mutable_snapshot_request()->mutable_schedule()->set_keep_count(keep_count);
  RETURN_IF_ERROR(send_root_request(cluster, request));
  return {};
}

std::vector<proto::Snapshot> list_snapshots(SimulatedCluster& cluster) {
  proto::Message request;
  request.mutable_snapshot_request();
  const proto::Message reply = send_root_request(cluster, request).value();
  const auto& snapshots = reply.snapshot_catalog().snapshots();
  return {snapshots.begin(), snapshots.end()};
}

Result<Tree> read_snapshot(SimulatedCluster& cluster, TestClient& client, uint64_t number) {
  ASSIGN_OR_RETURN(const SnapshotContent objects, read_snapshot_content(cluster, client, number));
  Tree tree;
  for (std::map<std::string, InodeId> directories = {{"", kRootInodeId}}; !directories.empty();) {
    const auto directory = directories.extract(directories.begin());
    for (const proto::Entry& entry : objects.at(directory.mapped()).entries()) {
      const std::string path = directory.key() + "/" + entry.name();
      tree[path] = objects.at(entry.child_id()).inline_data();
      if (entry.child_type() == proto::FILE_TYPE_DIRECTORY) {
        tree[path] = kDirectoryContent;
        directories[path] = entry.child_id();
      }
    }
  }
  return tree;
}

Result<Tree> read_tree(TestClient& client, const std::string& path) {
  Tree tree;
  for (std::vector<std::string> directories = {""}; !directories.empty();) {
    const std::string directory = directories.back();
    directories.pop_back();
    ASSIGN_OR_RETURN(const std::vector<std::string> names,
                     client.list_directory((path + directory).empty() ? "/" : path + directory));
    for (const std::string& name : names) {
      const std::string child = fmt::format("{}/{}", directory, name);
      ASSIGN_OR_RETURN(const ObjectAttributes attributes, client.get_attributes(path + child));
      if (attributes.access.type() == proto::FILE_TYPE_DIRECTORY) {
        tree[directories.emplace_back(child)] = kDirectoryContent;
      } else if (attributes.access.type() == proto::FILE_TYPE_REGULAR) {
        ASSIGN_OR_RETURN(tree[child], client.read_file(path + child));
      } else {
        tree[child] = attributes.access.symlink_target();
      }
    }
  }
  return tree;
}

uint64_t get_used_bytes(TestClient& client) {
  return client.check_file_system().value().used.bytes;
}

void expect_clean_check(TestClient& client) {
  const Result<client::CheckReport> report = client.check_file_system();
  ASSERT_OK(report);
  EXPECT_THAT(report->defects, testing::IsEmpty());
}

}  // namespace epochfs
