#include "local_cluster/lifecycle.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <vector>

#include "base/file_descriptor.h"
#include "local_cluster/node_launcher.h"
#include "local_cluster/node_shutdown.h"
#include "net/node_credentials.h"

namespace epochfs::local_cluster {
namespace {

namespace fs = std::filesystem;

constexpr Duration kRollbackTimeout = std::chrono::seconds(10);

// Also rejects a user who may not change the cluster.
Result<FileDescriptor> lock_directory(const fs::path& directory) {
  FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_valid() || access(directory.c_str(), W_OK) != 0 ||
      flock(descriptor.get(), LOCK_EX) != 0) {
    return make_system_error(fmt::format("cannot use cluster directory {:?}", directory.string()));
  }
  return descriptor;
}

std::vector<net::NodeCredentialFile> list_credential_files(const LocalCluster& cluster) {
  std::vector<net::NodeCredentialFile> files = {{std::string(kAdminName), proto::ROLE_CLIENT,
                                                 cluster.layout.get_credential_path(kAdminName)}};
  for (const LocalNode& node : cluster.nodes) {
    files.push_back({node.name, node.role, cluster.layout.get_credential_path(node.name)});
  }
  return files;
}

Result<LocalCluster> start_existing_cluster(const ClusterLayout& layout) {
  ASSIGN_OR_RETURN(LocalCluster cluster, load_local_cluster(layout));
  if (geteuid() != 0 &&
      std::ranges::count(cluster.nodes, proto::ROLE_CLIENT, &LocalNode::role) != 0) {
    return make_error(std::errc::operation_not_permitted,
                      "a mount needs root, but this process has user_id={}. Use sudo, or create "
                      "the cluster with --mounts=0",
                      geteuid());
  }
  RETURN_IF_ERROR(net::issue_missing_credentials(layout.get_authority_directory(),
                                                 list_credential_files(cluster)));
  fs::create_directories(layout.get_links_path().parent_path());
  RETURN_IF_ERROR(net::LinkConditions::create(layout.get_links_path(), cluster.topology));
  RETURN_IF_ERROR(start_missing_nodes(cluster));
  return cluster;
}

// Undoes a failed first start, so that the next one can have other options. Removes nothing that
// existed before.
Result<LocalCluster> start_new_cluster(const ClusterLayout& layout,
                                       const LocalClusterOptions& options) {
  if (fs::exists(layout.get_config_path())) {
    return make_error(std::errc::file_exists, "{:?} exists, but {:?} is missing",
                      layout.get_config_path().string(), layout.get_settings_path().string());
  }
  RETURN_IF_ERROR(write_cluster_files(layout, options));
  std::vector<fs::path> new_paths = {layout.get_settings_path(), layout.get_config_path()};
  const Result<LocalCluster> cluster = load_local_cluster(layout);
  if (cluster) {
    for (const LocalNode& node : cluster->nodes) {
      if (!fs::exists(node.data_directory)) {
        new_paths.push_back(node.data_directory);
      }
    }
  }
  Result<LocalCluster> result = start_existing_cluster(layout);
  if (!result && (!cluster || stop_nodes(*cluster, kRollbackTimeout))) {
    for (const fs::path& path : new_paths) {
      fs::remove_all(path);
    }
  }
  return result;
}

}  // namespace

Result<LocalCluster> start_local_cluster(const ClusterLayout& layout,
                                         const LocalClusterOptions& options) {
  fs::create_directories(layout.directory);
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_directory(layout.directory));
  return fs::exists(layout.get_settings_path()) ? start_existing_cluster(layout)
                                                : start_new_cluster(layout, options);
}

Result<void> stop_local_cluster(const ClusterLayout& layout, Duration flush_timeout) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_directory(layout.directory));
  ASSIGN_OR_RETURN(const LocalCluster cluster, load_local_cluster(layout));
  return stop_nodes(cluster, flush_timeout);
}

}  // namespace epochfs::local_cluster
