#include "scenario/scenario.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <random>
#include <set>

#include "local_cluster/lifecycle.h"

namespace epochfs::scenario {
namespace {

Result<void> inspect_cluster(ScenarioContext& context, ScenarioReport& report) {
  struct Facts {
    uint32_t run_id, server_count, shard_count, replica_count;
  };
  const SharedArray<Facts> facts;
  RETURN_IF_ERROR(context.run_clients(1, [&](LoadClient& client, uint32_t) -> Result<void> {
    ASSIGN_OR_RETURN(const proto::ClusterStatusReply status,
                     client.get_library().get_cluster_status());
    std::set<uint32_t> server_ids;
    for (const proto::ShardStatus& shard : status.shards()) {
      server_ids.insert(shard.healthy_server_ids().begin(), shard.healthy_server_ids().end());
    }
    facts[0] = {std::random_device()(), static_cast<uint32_t>(server_ids.size()),
                static_cast<uint32_t>(status.shards_size()), count_healthy_replicas(status)};
    return {};
  }));
  RETURN_IF_ERROR(context.machines.merge_arrays(facts));
  context.directory_prefix = fmt::format("bench-{:08x}-", facts->run_id);
  context.shard_count = facts->shard_count;
  context.replica_count = facts->replica_count;
  report["servers"] = facts->server_count;
  return {};
}

Result<void> check_file_system(const ScenarioContext& context, ScenarioReport& report) {
  spdlog::info("running fsck");
  const Stopwatch check;
  const SharedArray<uint64_t> object_count;
  RETURN_IF_ERROR(context.run_clients(1, [&](LoadClient& client, uint32_t) -> Result<void> {
    ASSIGN_OR_RETURN(const client::CheckReport findings, client.get_library().check_file_system());
    if (!findings.defects.empty()) {
      return make_error(std::errc::bad_message, "fsck found defects: {}", findings.defects);
    }
    for (const std::string& warning : findings.warnings) {
      spdlog::warn("fsck: {}", warning);
    }
    object_count[0] = findings.object_count;
    return {};
  }));
  RETURN_IF_ERROR(context.machines.merge_arrays(object_count));
  report["fsck_objects"] = object_count[0];
  report["fsck_s"] = check.get_seconds();
  return {};
}

}  // namespace

Result<void> ScenarioContext::run_client(uint32_t index, const ClientBody& body,
                                         const client::ClientOptions& client_options) const {
  ASSIGN_OR_RETURN(const auto client,
                   LoadClient::connect_to_cluster(cluster, index, client_options));
  RETURN_IF_ERROR(body(*client, index));
  return client->get_library().shut_down();
}

Result<void> ScenarioContext::start_clients(WorkerGroup& workers, uint32_t count,
                                            const ClientBody& body,
                                            const client::ClientOptions& client_options,
                                            uint32_t first_index) const {
  return workers.start_workers(
      count, [&](uint32_t index) { return run_client(index, body, client_options); }, first_index);
}

Result<void> ScenarioContext::run_clients(uint32_t count, const ClientBody& body,
                                          const client::ClientOptions& client_options) const {
  WorkerGroup workers(machines);
  RETURN_IF_ERROR(start_clients(workers, count, body, client_options));
  return workers.wait_for_exit();
}

Result<std::vector<InodeId>> ScenarioContext::create_directories(std::string_view name,
                                                                 uint32_t count) const {
  const SharedArray<InodeId> inode_ids(count + 1);
  RETURN_IF_ERROR(run_clients(1, [&](LoadClient& client, uint32_t) -> Result<void> {
    ASSIGN_OR_RETURN(inode_ids[count],
                     client.create_directory(kRootInodeId, directory_prefix + std::string(name)));
    for (uint32_t index = 0; index < count; ++index) {
      ASSIGN_OR_RETURN(inode_ids[index],
                       client.create_directory(inode_ids[count], fmt::to_string(index)));
    }
    return {};
  }));
  RETURN_IF_ERROR(machines.merge_arrays(inode_ids));
  return std::vector(inode_ids.get_elements().begin(), inode_ids.get_elements().end());
}

Result<void> run_scenario(Scenario scenario, const ScenarioOptions& options,
                          const TargetCluster& cluster, MachineGroup& machines,
                          ScenarioReport& report) {
  ScenarioContext context{options, cluster, machines};
  report["verified"] = false;
  RETURN_IF_ERROR(inspect_cluster(context, report));
  report["load_machines"] = machines.get_machine_count();
  report["file_bytes"] = options.file_bytes;
  RETURN_IF_ERROR(scenario(context, report));
  RETURN_IF_ERROR(check_file_system(context, report));
  report["verified"] = true;
  return {};
}

uint32_t count_healthy_replicas(const proto::ClusterStatusReply& status) {
  uint32_t count = 0;
  for (const proto::ShardStatus& shard : status.shards()) {
    if (!shard.has_leader_server_id()) {
      return 0;
    }
    count += shard.healthy_server_ids_size();
  }
  return count;
}

Result<void> start_cluster_from_child_process(MachineGroup& machines,
                                              const local_cluster::ClusterLayout& layout,
                                              const local_cluster::LocalClusterOptions& options) {
  WorkerGroup child(machines);
  RETURN_IF_ERROR(child.start_local_worker([&] {
    return local_cluster::start_local_cluster(layout, options)
        .map([](const local_cluster::LocalCluster&) {});
  }));
  return child.wait_for_exit();
}

}  // namespace epochfs::scenario
