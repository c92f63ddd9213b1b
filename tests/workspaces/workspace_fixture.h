#pragma once

#include <map>
#include <string>

#include "client/client_fixture.h"
#include "proto/message.pb.h"

namespace epochfs {

// Maps each path beneath a directory to the content of its file, or to kDirectoryContent.
using Tree = std::map<std::string, std::string>;
inline constexpr std::string_view kDirectoryContent = "(directory)";

using PendingReply = std::shared_ptr<std::optional<Result<proto::Message>>>;

PendingReply start_root_request(TestClient& client, const proto::Message& request);
Result<proto::Message> wait_for_reply(SimulatedCluster& cluster, const PendingReply& reply);

[[nodiscard]] proto::Message make_creation_request(
    const std::string& name, proto::SnapshotKind kind = proto::SNAPSHOT_KIND_NAMED);
// Returns the number.
Result<uint64_t> create_snapshot(SimulatedCluster& cluster, const std::string& name,
                                 proto::SnapshotKind kind = proto::SNAPSHOT_KIND_NAMED);
Result<void> delete_snapshot(SimulatedCluster& cluster, uint64_t number);
Result<void> schedule_snapshots(SimulatedCluster& cluster, Duration interval, uint32_t keep_count);
[[nodiscard]] std::vector<proto::Snapshot> list_snapshots(SimulatedCluster& cluster);

// Fails if a parent pointer or an entry count contradicts the entries.
Result<Tree> read_snapshot(SimulatedCluster& cluster, TestClient& client, uint64_t number);
Result<Tree> read_tree(TestClient& client, const std::string& path);

[[nodiscard]] uint64_t get_used_bytes(TestClient& client);
void expect_clean_check(TestClient& client);

}  // namespace epochfs
