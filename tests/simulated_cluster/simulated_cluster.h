#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "model/cluster_map.h"
#include "proto/placement.pb.h"
#include "raft/replica_options.h"
#include "simulated_cluster/simulated_host.h"
#include "simulated_cluster/test_client.h"
#include "support/simulated_world.h"
#include "support/temporary_directory.h"

namespace epochfs {

struct SimulatedClusterOptions {
  uint64_t seed = 1;
  uint32_t server_count = 3;
  uint32_t shard_count = 2;
  // At most `server_count` are used. Shard N is on consecutive servers from server N on.
  uint32_t replica_count = 5;
  uint32_t site_count = 1;
  uint32_t edge_count = 3;  // Per site. May be 0.
  uint32_t edge_replica_count = 0;
  // These run, but the bootstrap map does not list them. They have the next ids and indexes.
  uint32_t spare_server_count = 0;
  uint32_t spare_edge_count = 0;  // Per site.
  Duration lease_duration = std::chrono::seconds(20);
  Duration rebuild_delay = std::chrono::minutes(10);
  uint32_t format_version = kLatestFormatVersion;  // Until the controller raises it.
  uint64_t capacity_bytes = 0;                     // As in the cluster map.
  uint64_t server_capacity_bytes = 1024 * kGiB;
  std::map<ServerId, uint64_t> server_capacity_overrides;
  // By server id, for the servers with a limit. See ShardNodeOptions.
  std::map<ServerId, std::function<uint64_t()>> disk_headroom_getters;
  uint64_t shard_cache_bytes = 16 * kMiB;
  int slice_record_count = server::ShardNodeOptions().slice_record_count;
  // Small, so that every test splits, evicts and merges segments.
  server::LeaseTableOptions lease_table_options = {
      .segment_run_count = 16, .cache_bytes = 64 * kKiB, .step_segment_count = 4};
  server::PackOptions pack_options;
  raft::ReplicaOptions replica_options;  // Without the ids.
  edge::EdgeNodeOptions edge_options;
  uint64_t office_cache_bytes = 0;  // Per edge, on the real disk.
  uint64_t delta_cache_bytes = 0;   // Per server, on the real disk.
  MemoryLogOptions log_options;
  LinkOptions lan_link;  // Within the datacenter and within a site.
  LinkOptions wan_link = {.latency = std::chrono::milliseconds(20),
                          .jitter = std::chrono::milliseconds(1),
                          .bytes_per_second = 125'000'000};
  int64_t max_clock_drift_ppm = 100;  // Each host draws its drift, in either direction.
  WorkCosts work_costs;
  std::function<void(const server::CommittedBatch&)> on_batch_committed;  // See ShardNodeOptions.
};

struct TestClientOptions {
  uint32_t site_index = 0;
  // The cluster fills in the server addresses, the client name and the site name.
  client::ClientOptions client;
  client::ClientCallbacks callbacks;
  std::optional<proto::Credential> credential;  // By default one that may act as root.
};

// The production servers, edges and clients in a SimulatedWorld.
//
//   SimulatedCluster cluster({.seed = 7});
//   TestClient& writer = cluster.add_client();
//   ASSERT_TRUE(writer.create_file("/main.o", "content"));
//   ASSERT_TRUE(writer.save_mutations());
//   writer.crash_client();
//   cluster.wait_for_leader(kRootShardId).crash_host();
//   EXPECT_EQ(cluster.add_client().read_file("/main.o"), "content");
class SimulatedCluster {
 public:
  explicit SimulatedCluster(const SimulatedClusterOptions& options = {});

  // The result lives as long as the cluster. Its session opens once the world runs.
  TestClient& add_client(TestClientOptions options = {});
  // Adds a process with a client's credential to the datacenter, for raw protocol messages.
  SimulatedProcess& add_raw_client();

  // Runs the world until the root shard has answered. Returns a Failure as an error.
  Result<proto::MembershipStatus> change_membership(const proto::MembershipRequest& request);
  // Runs the world until the placement is settled.
  Result<proto::MembershipStatus> wait_until_settled(Duration timeout = std::chrono::minutes(5));

  // Both include the spare nodes.
  [[nodiscard]] uint32_t get_server_count() const { return servers_.size(); }
  [[nodiscard]] uint32_t get_edge_count() const {
    return options_.edge_count + options_.spare_edge_count;
  }
  [[nodiscard]] SimulatedHost& get_server(ServerId server_id) { return servers_.at(server_id); }
  [[nodiscard]] SimulatedHost& get_edge(uint32_t site_index, uint32_t edge_index);
  // Returns null unless `address` is that of a server or an edge.
  [[nodiscard]] SimulatedHost* find_host(const std::string& address);
  // Includes the crashed ones.
  [[nodiscard]] std::deque<TestClient>& get_clients() { return clients_; }
  // Returns a running server that considers itself the leader. It may have been deposed.
  [[nodiscard]] std::optional<ServerId> find_leader(ShardId shard_id) const;
  // Runs the world until find_leader succeeds. Aborts on a timeout.
  SimulatedHost& wait_for_leader(ShardId shard_id);
  // Runs the world until a member of the shard answers `request` with anything but NotLeader.
  Result<proto::Message> send_request(ShardId shard_id, proto::Message request,
                                      Duration timeout = std::chrono::seconds(60));
  Result<proto::SessionState> query_session(SessionId session_id);

  // Cuts the WAN link of the site's edges and current clients.
  void cut_site(uint32_t site_index) {
    get_network().isolate_hosts(site_addresses_.at(site_index));
  }
  void isolate_host(const std::string& address) { get_network().isolate_hosts({address}); }
  void heal_all_cuts() { get_network().heal_all_cuts(); }
  void crash_all_servers(CrashKind kind = CrashKind::kPowerLoss);
  void restart_all_servers();

  // Returns a path on the real disk for a disk cache, which is removed with the cluster.
  [[nodiscard]] std::string get_cache_path(const std::string& name);
  // Damages a few files of these caches within `duration`.
  void schedule_cache_damage(Duration duration);

  void run_for(Duration duration) { world_.run_for(duration); }
  [[nodiscard]] SimulatedWorld& get_world() { return world_; }
  [[nodiscard]] SimulatedNetwork& get_network() { return world_.get_network(); }
  [[nodiscard]] const SimulatedClusterOptions& get_options() const { return options_; }
  // The bootstrap one.
  [[nodiscard]] const proto::ClusterMap& get_cluster_map() const { return cluster_map_; }

 private:
  void add_server();
  void add_edge(uint32_t site_index);
  void add_to_site(uint32_t site_index, const std::string& address);
  ProcessOptions make_process_options(const std::string& address, proto::Role role);

  SimulatedClusterOptions options_;
  proto::ClusterMap cluster_map_;
  std::optional<TemporaryDirectory> cache_directory_;
  std::set<std::string> cache_paths_;
  SimulatedWorld world_;
  std::vector<std::vector<std::string>> site_addresses_;
  std::deque<SimulatedHost> servers_;
  std::deque<std::deque<SimulatedHost>> edges_;  // By site.
  std::map<std::string, SimulatedHost*> hosts_;  // By address.
  std::deque<TestClient> clients_;
  uint32_t raw_client_count_ = 0;
  SimulatedProcess* request_process_ = nullptr;
};

}  // namespace epochfs
