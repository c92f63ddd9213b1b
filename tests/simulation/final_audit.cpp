#include "simulation/final_audit.h"

#include <map>
#include <set>
#include <string>
#include <vector>

#include "proto/message.pb.h"
#include "simulation/violation.h"

namespace epochfs {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(500);

Result<CallOutcome> run_call(RecordingClient& client, const FileSystemCall& call) {
  auto outcome = client.get_test_client().run_attempt([&](client::Operation& operation) {
    CallOutcome attempted = client.perform_call(operation, call);
    return attempted.is_success()
               ? Result<CallOutcome>(std::move(attempted))
               : tl::unexpected(Error{attempted.error, std::move(attempted.error_message)});
  });
  if (!outcome) {
    return make_violation("audit: {}",
                          describe_call(call, {.error = outcome.error().code,
                                               .error_message = outcome.error().message}));
  }
  return outcome;
}

class TreeWalk {
 public:
  explicit TreeWalk(RecordingClient& client) : client_(client) {}

  Result<void> read_directory(InodeId directory_id) {
    uint64_t position = kFirstEntryPosition;
    while (true) {
      ASSIGN_OR_RETURN(const CallOutcome listing, run_call(client_, {.kind = CallKind::kList,
                                                                     .inode_id = directory_id,
                                                                     .offset = position}));
      if (listing.entries.empty()) {
        return {};
      }
      for (const ListedEntry& entry : listing.entries) {
        RETURN_IF_ERROR(read_entry(directory_id, entry));
      }
      position = listing.entries.back().position + 1;
    }
  }

  [[nodiscard]] Result<void> check_link_counts() const {
    for (const auto& [inode_id, link_count] : unmatched_link_counts_) {
      if (link_count != 0) {
        return make_violation("inode_id={} has {} more parents than entries", inode_id, link_count);
      }
    }
    return {};
  }

  Result<void> delete_entries() {
    for (const FileSystemCall& call : removals_) {
      RETURN_IF_ERROR(run_call(client_, call));
    }
    return {};
  }

 private:
  Result<void> read_entry(InodeId directory_id, const ListedEntry& entry) {
    ASSIGN_OR_RETURN(const CallOutcome lookup, run_call(client_, {.kind = CallKind::kLookUp,
                                                                  .inode_id = directory_id,
                                                                  .name = entry.name}));
    const auto& [inode_id, access, status] = *lookup.attributes;
    const auto [link_count, is_first_visit] =
        unmatched_link_counts_.try_emplace(inode_id, access.parent_ids_size());
    --link_count->second;
    const bool is_directory = access.type() == proto::FILE_TYPE_DIRECTORY;
    if (is_directory) {
      if (!is_first_visit) {
        return make_violation("directory inode_id={} has two entries", inode_id);
      }
      RETURN_IF_ERROR(read_directory(inode_id));
    } else if (access.type() == proto::FILE_TYPE_REGULAR && is_first_visit) {
      RETURN_IF_ERROR(run_call(
          client_,
          {.kind = CallKind::kRead, .inode_id = inode_id, .size_bytes = status.size_bytes() + 1}));
    }
    removals_.push_back({.kind = is_directory ? CallKind::kRemoveDirectory : CallKind::kUnlink,
                         .inode_id = directory_id,
                         .name = entry.name});
    return {};
  }

  RecordingClient& client_;
  std::map<InodeId, int> unmatched_link_counts_;
  std::vector<FileSystemCall> removals_;  // Children first.
};

std::map<std::string, std::string> read_replicated_records(const MemoryKeyValueStore& store) {
  std::map<std::string, std::string> records;
  // Keys that start with byte 0 belong to the individual replica.
  for (const auto& [key, value] : store.get_records()) {
    if (key >= storage::kFirstReplicatedKey) {
      records.emplace(key, *value);
    }
  }
  return records;
}

}  // namespace

Result<void> poll_until_success(SimulatedCluster& cluster, Duration timeout,
                                const std::function<Result<void>()>& check) {
  const Duration deadline = cluster.get_world().get_elapsed_time() + timeout;
  while (true) {
    if (Result<void> result = check();
        result || cluster.get_world().get_elapsed_time() > deadline) {
      return result;
    }
    cluster.run_for(kPollInterval);
  }
}

Result<void> check_no_defects(const client::CheckReport& report) {
  if (!report.defects.empty()) {
    return make_violation("fsck reports a defect: {}", report.defects.front());
  }
  return {};
}

Result<void> check_file_system(TestClient& client) {
  ASSIGN_OR_RETURN(const client::CheckReport report, client.check_file_system());
  return check_no_defects(report);
}

Result<void> read_and_delete_tree(RecordingClient& client) {
  TreeWalk walk(client);
  RETURN_IF_ERROR(run_call(client, {.inode_id = kRootInodeId}));
  RETURN_IF_ERROR(walk.read_directory(kRootInodeId));
  RETURN_IF_ERROR(walk.check_link_counts());
  RETURN_IF_ERROR(check_file_system(client.get_test_client()));
  return walk.delete_entries();
}

Result<void> check_usable_capacity(TestClient& client, uint64_t capacity_bytes) {
  const std::string data(4 * kKiB, 'x');
  RETURN_IF_ERROR(client.create_file("/filler"));
  for (uint64_t offset = 0; offset < capacity_bytes * 4 / 5; offset += data.size()) {
    if (const Result<void> result = client.write_file("/filler", offset, data); !result) {
      return make_violation("an empty file system of capacity_bytes={} failed at offset={}: {}",
                            capacity_bytes, offset, result.error().message);
    }
  }
  RETURN_IF_ERROR(client.flush_mutations());
  return client.unlink_file("/filler");
}

Result<proto::SessionState> wait_until_session_ends(SimulatedCluster& cluster, SessionId session_id,
                                                    Duration timeout) {
  proto::SessionState state;
  RETURN_IF_ERROR(poll_until_success(cluster, timeout, [&]() -> Result<void> {
    ASSIGN_OR_RETURN(state, cluster.query_session(session_id));
    if (state.phase() != proto::SESSION_PHASE_ENDED) {
      return make_violation("a session does not end: {}", state.ShortDebugString());
    }
    return {};
  }));
  return state;
}

Result<void> wait_until_space_is_free(SimulatedCluster& cluster, Space root_cost,
                                      Duration timeout) {
  proto::Message request;
  request.mutable_cluster_status_request();
  return poll_until_success(cluster, timeout, [&]() -> Result<void> {
    ASSIGN_OR_RETURN(const proto::Message reply, cluster.send_request(kRootShardId, request));
    Space total;
    uint32_t answer_count = 0;
    for (const proto::ShardStatus& shard : reply.cluster_status_reply().shards()) {
      total += decode_space(shard.used()) + decode_space(shard.granted());
      answer_count += shard.has_leader_server_id() ? 1 : 0;
    }
    if (total != root_cost ||
        std::cmp_not_equal(answer_count, reply.cluster_status_reply().shards_size())) {
      return make_violation("expected only the root's bytes={} to be used or granted, got {}",
                            root_cost.bytes, reply.ShortDebugString());
    }
    return {};
  });
}

Result<void> wait_until_replicas_agree(SimulatedCluster& cluster, const RaftChecker& raft_checker,
                                       Duration timeout) {
  return poll_until_success(cluster, timeout, [&]() -> Result<void> {
    ASSIGN_OR_RETURN(const proto::MembershipStatus status, cluster.change_membership({}));
    for (int shard_id = 0; shard_id < status.cluster_map().shards_size(); ++shard_id) {
      std::set<std::map<std::string, std::string>> contents;
      for (ServerId server_id = 0; server_id < cluster.get_server_count(); ++server_id) {
        // A server that the group has removed keeps its outdated copy until the move is complete,
        // which a lost destination delays.
        if (contains_server(status.cluster_map().shards(shard_id).leaving_server_ids(),
                            server_id) &&
            raft_checker.is_removed(shard_id, server_id)) {
          continue;
        }
        if (const HostedService* service = cluster.get_server(server_id).find_service(shard_id)) {
          contents.insert(read_replicated_records(*service->store));
        }
      }
      if (contents.size() != 1) {
        return make_violation("the replicas of shard_id={} disagree", shard_id);
      }
    }
    return {};
  });
}

}  // namespace epochfs
