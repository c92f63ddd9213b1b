#include "client/check/replica_comparison.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <map>
#include <set>

namespace epochfs::client {

void compare_replicas(ShardId shard_id, const std::vector<ReplicaDigest>& replicas,
                      CheckReport& report) {
  std::map<std::string, std::vector<ServerId>> server_ids_by_digest;
  std::map<std::string, std::vector<ServerId>> reference_ids_by_digest;
  size_t reference_count = 0;
  for (const ReplicaDigest& replica : replicas) {
    server_ids_by_digest[replica.digest].push_back(replica.server_id);
    if (replica.origin == proto::STORE_ORIGIN_LOG) {
      reference_ids_by_digest[replica.digest].push_back(replica.server_id);
      ++reference_count;
    }
  }
  const std::string path = fmt::format("shard-{}/current/store", shard_id);
  for (const auto& [digest, reference_ids] : reference_ids_by_digest) {
    if (2 * reference_ids.size() <= reference_count) {
      continue;
    }
    for (const ReplicaDigest& replica : replicas) {
      if (replica.digest != digest) {
        report.defects.push_back(fmt::format(
            "shard_id={}: the replica on server_id={} differs from that on server_id={}, which "
            "was never copied or repaired by release 0.4.0. Replace its path={:?}; see damage.md",
            shard_id, replica.server_id, reference_ids.front(), path));
      }
    }
    return;
  }
  if (server_ids_by_digest.size() > 1) {
    std::set<std::vector<ServerId>> groups;
    for (const auto& [digest, server_ids] : server_ids_by_digest) {
      groups.insert(server_ids);
    }
    report.defects.push_back(
        fmt::format("shard_id={}: the replicas differ in path={:?}, and none is known to be right. "
                    "Equal ones have server_ids={}; see damage.md",
                    shard_id, path, groups));
  }
  for (const ReplicaDigest& replica : replicas) {
    if (replica.origin == proto::STORE_ORIGIN_OLD_REPAIR) {
      report.warnings.push_back(fmt::format(
          "shard_id={}: release 0.4.0 has repaired path={:?} on server_id={}, and no replica can "
          "confirm its records; see damage.md",
          shard_id, path, replica.server_id));
    }
  }
}

}  // namespace epochfs::client
