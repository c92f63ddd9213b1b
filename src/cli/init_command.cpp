#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "admin/node_bundle.h"
#include "cli/command.h"
#include "config/cluster_config.h"

namespace epochfs::cli {
namespace {

namespace fs = std::filesystem;

struct InitOptions {
  fs::path config_path;
  fs::path directory;
};

std::vector<admin::NodeBundle> list_bundles(const proto::ClusterMap& map) {
  std::vector<admin::NodeBundle> bundles;
  bundles.reserve(map.server_addresses_size());
  for (int id = 0; id < map.server_addresses_size(); ++id) {
    bundles.push_back(admin::make_server_bundle(id, map.server_addresses(id), /*is_added=*/false));
  }
  for (const proto::Site& site : map.sites()) {
    for (int id = 0; id < site.edge_addresses_size(); ++id) {
      bundles.push_back(
          admin::make_edge_bundle(site.name(), id, site.edge_addresses(id), /*is_added=*/false));
    }
  }
  return bundles;
}

Result<void> initialize_cluster(const InitOptions& options) {
  ASSIGN_OR_RETURN(const config::ClusterConfig config,
                   config::load_cluster_config(options.config_path));
  RETURN_IF_ERROR(admin::write_node_bundles(options.directory, options.config_path,
                                            list_bundles(config.cluster_map)));
  fmt::print("{} is a client credential that may act as root.\n",
             (options.directory / "admin.pem").string());
  return {};
}

}  // namespace

void add_init_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "init", "Create the credentials and the configuration of every server and edge");
  command.footer(
      "It contacts no machine. When repeated, it updates the copies of the cluster file and adds "
      "what is missing.");
  const auto options = std::make_shared<InitOptions>();
  command.add_option("FILE", options->config_path, "The cluster file")->required();
  command.add_option("DIR", options->directory, "Output directory; it holds private keys")
      ->required();
  set_command_action(command, [options] { return initialize_cluster(*options); });
}

}  // namespace epochfs::cli
