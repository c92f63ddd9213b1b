#include "scenario/scenario.h"

#include <fmt/ranges.h>

#include <random>

#include "local_cluster/lifecycle.h"
#include "scenario/worker_group.h"

namespace epochfs {
namespace {

// A client has threads, so the process that forks the workers must not have had one.
Result<void> run_in_child_process(const LocalCluster& cluster,
                                  const std::function<Result<void>(LoadClient&)>& body) {
  WorkerGroup child;
  RETURN_IF_ERROR(
      child.start_workers(1, [&](uint32_t) { return run_with_client(cluster, 0, body); }));
  return child.wait_for_exit();
}

Result<std::vector<InodeId>> create_directories(const LocalCluster& cluster, uint32_t count) {
  const SharedArray<InodeId> inode_ids(count);
  RETURN_IF_ERROR(run_in_child_process(cluster, [&](LoadClient& client) -> Result<void> {
    ASSIGN_OR_RETURN(
        const InodeId parent_id,
        client.create_directory(kRootInodeId, fmt::format("bench-{:08x}", std::random_device()())));
    for (uint32_t index = 0; index < count; ++index) {
      ASSIGN_OR_RETURN(inode_ids[index], client.create_directory(parent_id, fmt::to_string(index)));
    }
    return {};
  }));
  return std::vector(inode_ids.get_elements().begin(), inode_ids.get_elements().end());
}

Result<void> check_file_system(LoadClient& client) {
  ASSIGN_OR_RETURN(const CheckReport report, client.check_file_system());
  if (!report.defects.empty()) {
    return make_error(std::errc::bad_message, "fsck found defects: {}", report.defects);
  }
  return {};
}

}  // namespace

Result<void> run_scenario(Scenario scenario, const ScenarioOptions& options,
                          const LocalCluster& cluster, ScenarioReport& report) {
  report["verified"] = false;
  report["servers"] = cluster.cluster_map.server_addresses_size();
  report["file_bytes"] = options.file_bytes;
  RETURN_IF_ERROR(scenario(
      {options, cluster, std::bind_front(create_directories, std::cref(cluster))}, report));
  RETURN_IF_ERROR(run_in_child_process(cluster, check_file_system));
  report["verified"] = true;
  return {};
}

Result<void> start_cluster_from_child_process(const ClusterLayout& layout,
                                              const LocalClusterOptions& options) {
  WorkerGroup child;
  RETURN_IF_ERROR(child.start_workers(1, [&](uint32_t) {
    return start_local_cluster(layout, options).map([](const LocalCluster&) {});
  }));
  return child.wait_for_exit();
}

Result<void> run_with_client(const LocalCluster& cluster, uint32_t index,
                             const std::function<Result<void>(LoadClient&)>& body,
                             const ClientOptions& options) {
  ASSIGN_OR_RETURN(const auto client, LoadClient::connect_to_cluster(cluster, index, options));
  RETURN_IF_ERROR(body(*client));
  return client->shut_down();
}

}  // namespace epochfs
