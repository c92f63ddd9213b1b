#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "model/cluster_map.h"
#include "simulated_cluster/simulated_cluster.h"

namespace epochfs {

inline void change_servers(SimulatedCluster& cluster, const std::vector<ServerId>& added_ids,
                           const std::vector<ServerId>& drained_ids = {}) {
  proto::MembershipRequest request;
  for (const ServerId server_id : added_ids) {
    request.add_added_server_addresses(cluster.get_server(server_id).get_address());
  }
  request.mutable_drained_server_ids()->Assign(drained_ids.begin(), drained_ids.end());
  const Result<proto::MembershipStatus> status = cluster.change_membership(request);
  ASSERT_TRUE(status) << status.error().message;
}

inline proto::ClusterMap wait_for_settled_map(SimulatedCluster& cluster) {
  const Result<proto::MembershipStatus> status = cluster.wait_until_settled();
  EXPECT_TRUE(status) << status.error().message;
  return status.value().cluster_map();
}

// Of the replicas that exist, by server_id.
inline std::vector<int> count_replicas(SimulatedCluster& cluster, const proto::ClusterMap& map) {
  std::vector<int> counts(cluster.get_server_count());
  for (ServerId server_id = 0; server_id < counts.size(); ++server_id) {
    for (int shard_id = 0; shard_id < map.shards_size(); ++shard_id) {
      counts[server_id] += cluster.get_server(server_id).find_service(shard_id) != nullptr ? 1 : 0;
    }
  }
  return counts;
}

inline void expect_clean_check(TestClient& client, uint64_t replica_count) {
  const Result<client::CheckReport> report = client.check_file_system();
  ASSERT_TRUE(report) << report.error().message;
  EXPECT_THAT(report->defects, testing::IsEmpty());
  EXPECT_EQ(report->compared_replica_count, replica_count);
}

}  // namespace epochfs
