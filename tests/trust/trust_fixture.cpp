#include "trust/trust_fixture.h"

#include <utility>

#include "proto/message.pb.h"

namespace epochfs {

TrustCluster::TrustCluster(uint64_t seed, uint32_t edge_count,
                           std::function<uint64_t()> get_disk_headroom_bytes)
    : cluster({.seed = seed,
               .shard_count = 3,
               .edge_count = edge_count,
               .disk_headroom_getters = {{0, std::move(get_disk_headroom_bytes)}}}) {
  for (ShardId shard_id = 0; shard_id < administrators.size(); ++shard_id) {
    administrators.at(shard_id) = &add_client(shard_id, std::nullopt);
  }
}

proto::Credential make_user_credential(uint64_t credential_id) {
  proto::Credential credential;
  credential.set_credential_id(credential_id);
  credential.set_role(proto::ROLE_CLIENT);
  credential.add_user_ids(kUserId);
  credential.add_group_ids(kGroupId);
  return credential;
}

TestClient& TrustCluster::add_user(ShardId home_shard_id, uint64_t credential_id) {
  return add_client(home_shard_id, make_user_credential(credential_id));
}

TestClient& TrustCluster::add_unchecked_user(ShardId home_shard_id) {
  TestClient& user = add_user(home_shard_id);
  cluster.get_network().set_message_filter(
      [&user](const SimulatedProcess&, const SimulatedProcess& receiver, proto::Message& message) {
        if (&receiver == &user.get_process() && message.session_state().has_credential()) {
          message.mutable_session_state()->mutable_credential()->set_may_act_as_root(true);
        }
        return true;
      });
  EXPECT_THAT(user.get_attributes("/"), Succeeds());
  return user;
}

InodeId TrustCluster::commit_directory(ShardId shard_id, std::string_view path, uint32_t mode) {
  return commit_object(shard_id, path, make_own_directory(mode), {});
}

InodeId TrustCluster::commit_file(ShardId shard_id, std::string_view path, uint32_t mode,
                                  std::string_view content) {
  return commit_object(shard_id, path, make_own_file(mode), content);
}

proto::Message TrustCluster::send_request(TestClient& client, ShardId shard_id,
                                          proto::Message request) {
  return send_request(
      client, {.address = cluster.wait_for_leader(shard_id).get_address(), .service_id = shard_id},
      std::move(request));
}

proto::Message TrustCluster::send_request(TestClient& client, const ConnectOptions& destination,
                                          proto::Message request) {
  std::optional<proto::Message> reply;
  const std::unique_ptr<Connection> connection = client.get_process().connect(destination);
  connection->set_handlers({[&](proto::Message message) { reply = std::move(message); },
                            [&](const Error&) { reply.emplace(); }});
  request.set_request_id(++last_request_id_);
  connection->send_message(std::move(request));
  EXPECT_TRUE(cluster.get_world().run_until([&] { return reply.has_value(); }, 60s));
  return reply.value_or(proto::Message());
}

void TrustCluster::expect_clean_file_system() {
  const Result<client::CheckReport> report = administrators[0]->check_file_system();
  ASSERT_OK(report);
  EXPECT_THAT(report->defects, testing::IsEmpty());
}

TestClient& TrustCluster::add_client(ShardId home_shard_id,
                                     std::optional<proto::Credential> credential) {
  TestClientOptions options{.credential = std::move(credential)};
  options.client.home_shard_id = home_shard_id;
  return cluster.add_client(std::move(options));
}

InodeId TrustCluster::commit_object(ShardId shard_id, std::string_view path,
                                    client::CreateOptions options, std::string_view content) {
  TestClient& administrator = *administrators.at(shard_id);
  options.user_id = kOtherUserId;
  options.group_id = kOtherGroupId;
  const Result<InodeId> inode_id = administrator.create_object(path, options);
  EXPECT_THAT(inode_id, Succeeds());
  EXPECT_THAT(administrator.write_file(path, 0, content), Succeeds());
  EXPECT_THAT(administrator.flush_mutations(), Succeeds());
  return inode_id.value_or(0);
}

client::CreateOptions make_own_file(uint32_t mode) {
  return {.mode = mode, .user_id = kUserId, .group_id = kGroupId};
}

client::CreateOptions make_own_directory(uint32_t mode) {
  client::CreateOptions options = make_own_file(mode);
  options.type = proto::FILE_TYPE_DIRECTORY;
  return options;
}

Result<std::string> read_by_id(TestClient& client, InodeId inode_id, uint64_t offset) {
  return client.run_attempt(
      [=](client::Operation& operation) { return operation.read_data(inode_id, offset, 4096); });
}

Result<uint32_t> get_mode_by_id(TestClient& client, InodeId inode_id) {
  return client.run_attempt([=](client::Operation& operation) {
    return operation.get_attributes(inode_id).map(
        [](const client::InodeView& view) { return view.access->mode(); });
  });
}

Result<uint64_t> write_by_id(TestClient& client, InodeId inode_id, std::string_view data) {
  return client.run_attempt(
      [=](client::Operation& operation) { return operation.write_data(inode_id, 0, data, {}); });
}

}  // namespace epochfs
