#include <algorithm>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "admin/node_bundle.h"
#include "base/whole_file.h"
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

// Returns the node directories that `--setup` has written. Their nodes are not in `bundles`, and
// take their addresses from --listen.
Result<std::vector<fs::path>> list_added_node_paths(const fs::path& directory,
                                                    const std::vector<admin::NodeBundle>& bundles) {
  std::vector<fs::path> paths;
  if (!fs::is_directory(directory)) {
    return paths;
  }
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    if ((name.starts_with("server-") || name.starts_with("edge-")) &&
        std::ranges::count(bundles, name, &admin::NodeBundle::name) == 0 &&
        fs::exists(entry.path() / "options")) {
      ASSIGN_OR_RETURN(const std::string options_text, read_whole_file(entry.path() / "options"));
      if (options_text.find("--listen") != std::string::npos) {
        paths.push_back(entry.path());
      }
    }
  }
  std::ranges::sort(paths);
  return paths;
}

// The entry of a removed server in `servers` may have the address of an added one.
void erase_replaced_servers(std::vector<admin::NodeBundle>& bundles, const fs::path& added_path) {
  const std::string address_line = read_whole_file(added_path / "address").value_or("");
  std::erase_if(bundles, [&](const admin::NodeBundle& bundle) {
    if (bundle.role != proto::ROLE_SERVER || bundle.address + '\n' != address_line) {
      return false;
    }
    fmt::print(
        "Skipped {}, because {} is the address in {}/. If that added server is no longer a member, "
        "delete its directory and repeat the command.\n",
        bundle.name, bundle.address, added_path.string());
    return true;
  });
}

Result<void> initialize_cluster(const InitOptions& options) {
  ASSIGN_OR_RETURN(const config::ClusterConfig config,
                   config::load_cluster_config(options.config_path));
  std::vector<admin::NodeBundle> bundles = list_bundles(config.cluster_map);
  ASSIGN_OR_RETURN(const std::vector<fs::path> added_paths,
                   list_added_node_paths(options.directory, bundles));
  for (const fs::path& path : added_paths) {
    erase_replaced_servers(bundles, path);
  }
  RETURN_IF_ERROR(admin::write_node_bundles(options.directory, options.config_path, bundles));
  ASSIGN_OR_RETURN(const std::string config_text, read_whole_file(options.config_path));
  for (const fs::path& path : added_paths) {
    RETURN_IF_ERROR(replace_file(path / "cluster.toml", config_text));
    fmt::print("Copy {} to that added node, unless it was removed.\n",
               (path / "cluster.toml").string());
  }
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
