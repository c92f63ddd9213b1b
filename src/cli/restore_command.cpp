#include <fcntl.h>
#include <fmt/format.h>

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "cli/command.h"
#include "config/cluster_config.h"
#include "config/stored_cluster_map.h"
#include "model/restore_plan.h"
#include "net/certificate_authority.h"
#include "storage/file.h"

namespace epochfs::cli {
namespace {

struct RestoreOptions {
  std::filesystem::path plan_path;
  std::filesystem::path config_path;
  std::filesystem::path authority_directory;
  bool is_replacement = false;
  bool is_test = false;
  bool are_directories_emptied = false;
  std::map<ServerId, std::string> server_addresses;
  std::vector<std::string> data_directories;
};

Result<void> write_plan(const RestoreOptions& options, const proto::ClusterMap& file_map) {
  if (!options.is_replacement && !options.is_test) {
    return make_error(std::errc::invalid_argument, "a new plan needs --replace or --test");
  }
  proto::RestorePlan plan;
  for (const auto& [server_id, address] : options.server_addresses) {
    if (server_id < file_map.bootstrap_server_count() || !is_valid_address(address)) {
      return make_error(std::errc::invalid_argument,
                        "--server {} {:?}: expected the id of an added server and HOST:PORT. The "
                        "cluster file has the addresses of the first {} servers",
                        server_id, address, file_map.bootstrap_server_count());
    }
    proto::RestorePlan::ServerAddress& server = *plan.add_server_addresses();
    server.set_server_id(server_id);
    server.set_address(address);
  }
  ASSIGN_OR_RETURN(const auto authority,
                   net::CertificateAuthority::open(options.authority_directory));
  ASSIGN_OR_RETURN(const auto credentials, authority.list_credentials());
  for (const proto::Credential& credential : credentials) {
    if (authority.is_revoked(credential.credential_id())) {
      plan.mutable_revocations()->add_credential_ids(credential.credential_id());
    }
  }
  if (options.is_replacement) {
    ASSIGN_OR_RETURN(const std::vector<uint64_t> cluster_ids, authority.list_cluster_ids());
    plan.mutable_replaced_cluster_ids()->Assign(cluster_ids.begin(), cluster_ids.end());
    plan.add_replaced_cluster_ids(0);
  }
  ASSIGN_OR_RETURN(const uint64_t cluster_id, authority.issue_cluster_id());
  plan.set_cluster_id(cluster_id);
  RETURN_IF_ERROR(config::store_restore_plan(options.plan_path, plan));
  fmt::print("Wrote the plan {:?} with cluster id {:x} and {} revocations.\n",
             options.plan_path.string(), cluster_id, plan.revocations().credential_ids_size());
  return {};
}

Result<void> restore_directory(const std::filesystem::path& directory,
                               const proto::ClusterMap& file_map, const proto::RestorePlan& plan) {
  ASSIGN_OR_RETURN(const auto replica_paths, config::list_replica_paths(directory));
  if (replica_paths.empty() && !std::filesystem::exists(directory / "cluster-map")) {
    return make_error(std::errc::invalid_argument, "it is not the data directory of a server");
  }
  // The tool that made the copy may have left it in the page cache.
  RETURN_IF_ERROR(storage::File::open_path(directory, O_RDONLY | O_DIRECTORY)
                      .and_then(&storage::File::sync_file_system));
  std::vector<storage::File> locks;
  for (const std::filesystem::path& path : replica_paths) {
    ASSIGN_OR_RETURN(storage::File lock, storage::File::open_path(path, O_RDONLY | O_DIRECTORY));
    if (!lock.lock_exclusively()) {
      return make_error(std::errc::device_or_resource_busy, "a server is running on it");
    }
    RETURN_IF_ERROR(lock.sync_file_system());  // It may be on another disk.
    locks.push_back(std::move(lock));
  }
  return config::restore_cluster_maps(directory, file_map, plan);
}

// Without a cluster id, the server would accept the map of a server that the restore has missed.
Result<void> assign_cluster_id(const std::filesystem::path& directory,
                               const proto::ClusterMap& file_map, const proto::RestorePlan& plan) {
  ASSIGN_OR_RETURN(const auto replica_paths, config::list_replica_paths(directory));
  if (!replica_paths.empty() || (std::filesystem::exists(directory / "cluster-map") &&
                                 !config::is_restore_pending(directory, plan))) {
    return make_error(std::errc::directory_not_empty,
                      "--emptied needs a data directory without a replica or a cluster map");
  }
  RETURN_IF_ERROR(config::begin_restore(directory, plan));
  return config::store_cluster_map(directory, apply_restore_plan(file_map, plan));
}

Result<void> run_restore(const RestoreOptions& options) {
  ASSIGN_OR_RETURN(const config::ClusterConfig config,
                   config::load_cluster_config(options.config_path));
  if (!options.authority_directory.empty()) {
    RETURN_IF_ERROR(write_plan(options, config.cluster_map));
  } else if (options.data_directories.empty()) {
    return make_error(std::errc::invalid_argument, "expected --authority or a DATA_DIRECTORY");
  }
  ASSIGN_OR_RETURN(const proto::RestorePlan plan, config::load_restore_plan(options.plan_path));
  const bool is_test = plan.replaced_cluster_ids().empty();
  // Only the addresses in a backup prove that a file without the key is not that of the original.
  if (is_test != config.is_backup_test && (!is_test || options.are_directories_emptied)) {
    return make_error(
        std::errc::invalid_argument, "the plan was written with {}, but {:?} has backup_test={}",
        is_test ? "--test" : "--replace", options.config_path.string(), config.is_backup_test);
  }
  const auto apply_plan = options.are_directories_emptied ? assign_cluster_id : restore_directory;
  for (const std::string& directory : options.data_directories) {
    if (const Result<void> result = apply_plan(directory, config.cluster_map, plan); !result) {
      return make_error(result.error().code, "cannot restore {:?}: {}", directory,
                        result.error().message);
    }
    fmt::print("{:?} now belongs to cluster id {:x}.\n", directory, plan.cluster_id());
  }
  if (is_test && !config.is_backup_test && !options.data_directories.empty()) {
    if (const Result<void> result = config::mark_backup_test(options.config_path); !result) {
      return make_error(result.error().code,
                        "the plan is applied; now set `backup_test = true` in the cluster file: {}",
                        result.error().message);
    }
    fmt::print("Added `backup_test = true` to {:?}. Each copy of that file needs it.\n",
               options.config_path.string());
  }
  return {};
}

}  // namespace

void add_restore_command(CLI::App& parent) {
  CLI::App& command =
      *parent.add_subcommand("restore", "Give a copy of the servers' data a new cluster id");
  command.footer(
      "Write one PLAN for each restore, with --authority. Apply it to the data directory of every "
      "server before that server starts.");
  const auto options = std::make_shared<RestoreOptions>();
  command.add_option("PLAN", options->plan_path, "The file with the new identity")->required();
  command.add_option("DATA_DIRECTORY", options->data_directories, "The copies to apply PLAN to");
  command.add_option("--config", options->config_path, "The cluster file of the restored cluster")
      ->type_name("FILE")
      ->required();
  CLI::Option* authority = command
                               .add_option("--authority", options->authority_directory,
                                           "Create PLAN, with the revocations of this authority")
                               ->type_name("DIR");
  CLI::Option* replace = command
                             .add_flag("--replace", options->is_replacement,
                                       "Fail the original's mounts, and discard its edge logs")
                             ->needs(authority);
  command.add_flag("--test", options->is_test, "Run beside the original, without its edges")
      ->needs(authority)
      ->excludes(replace);
  command.add_option("--server", options->server_addresses, "The new address of an added server")
      ->type_name("ID HOST:PORT")
      ->allow_extra_args(false)
      ->needs(authority);
  command.add_flag("--emptied", options->are_directories_emptied,
                   "Apply PLAN to the emptied directories of servers added since the backup");
  set_command_action(command, [options] { return run_restore(*options); });
}

}  // namespace epochfs::cli
