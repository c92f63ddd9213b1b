#pragma once

#include "server/requester.h"
#include "server/shard_node.h"

// How the cluster map spreads. Every node of every shard takes part, with or without a replica, so
// the map reaches a restarted server through its Raft connections even while no shard has a leader.
namespace epochfs::server {

// Returns why a server with `map` belongs to another file system, or null if it does not.
[[nodiscard]] const char* find_map_conflict(const ShardNodeOptions& options,
                                            const proto::ClusterMap& map);

// Passes `map` to the server if it is newer than the node's and has no conflict.
void offer_cluster_map(const ShardNodeOptions& options, const proto::ClusterMap& map,
                       std::optional<ServerId> peer_id = std::nullopt);
// Sends the node's map as a notification if it is newer than `known_version`.
void send_newer_map(const ShardNodeOptions& options, uint64_t known_version,
                    const Requester& requester);

// Handles ClusterMapRequest, ServerProbe and the map in a ReplicaHello. Returns whether `message`
// needs no further handling.
bool exchange_cluster_map(const ShardNodeOptions& options, const proto::Message& message,
                          const proto::Credential& credential, const Requester& requester);

// Adds the node's map to `hint`.
void send_not_leader(const ShardNodeOptions& options, proto::NotLeader hint,
                     const Requester& requester);

}  // namespace epochfs::server
