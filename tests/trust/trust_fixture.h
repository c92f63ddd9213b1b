#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "client/client_fixture.h"

namespace epochfs {

inline constexpr uint32_t kUserId = 100;
inline constexpr uint32_t kGroupId = 50;
inline constexpr uint32_t kOtherUserId = 200;
inline constexpr uint32_t kOtherGroupId = 60;
inline constexpr uint64_t kUserCredentialId = 77;
inline constexpr std::errc kEacces = std::errc::permission_denied;
inline constexpr std::errc kEperm = std::errc::operation_not_permitted;

// Three shards, each the home of one client that may act as root.
class TrustCluster {
 public:
  explicit TrustCluster(uint64_t seed = 1, uint32_t edge_count = 0,
                        std::function<uint64_t()> get_disk_headroom_bytes = {});

  // Returns a client whose credential has kUserId and kGroupId.
  TestClient& add_user(ShardId home_shard_id = 2, uint64_t credential_id = kUserCredentialId);
  // The same, but the client believes that it may act as root, so only the servers enforce.
  TestClient& add_unchecked_user(ShardId home_shard_id = 2);

  // Each commits an object of kOtherUserId and kOtherGroupId on `shard_id`.
  InodeId commit_directory(ShardId shard_id, std::string_view path, uint32_t mode);
  InodeId commit_file(ShardId shard_id, std::string_view path, uint32_t mode,
                      std::string_view content = "secret");

  // Sends `request` with the client's credential, on a new connection to the shard's leader.
  proto::Message send_request(TestClient& client, ShardId shard_id, proto::Message request);
  proto::Message send_request(TestClient& client, const ConnectOptions& destination,
                              proto::Message request);

  void expect_clean_file_system();

  SimulatedCluster cluster;
  std::array<TestClient*, 3> administrators{};

 private:
  TestClient& add_client(ShardId home_shard_id, std::optional<proto::Credential> credential);
  InodeId commit_object(ShardId shard_id, std::string_view path, client::CreateOptions options,
                        std::string_view content);

  uint64_t last_request_id_ = 1'000'000'000;  // Above those of the clients.
};

// Has kUserId and kGroupId.
proto::Credential make_user_credential(uint64_t credential_id = kUserCredentialId);
client::CreateOptions make_own_file(uint32_t mode = 0644);
client::CreateOptions make_own_directory(uint32_t mode = 0755);

// These bypass the lookup of a path.
Result<std::string> read_by_id(TestClient& client, InodeId inode_id, uint64_t offset = 0);
Result<uint32_t> get_mode_by_id(TestClient& client, InodeId inode_id);
Result<uint64_t> write_by_id(TestClient& client, InodeId inode_id, std::string_view data);

}  // namespace epochfs
