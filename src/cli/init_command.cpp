#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/whole_file.h"
#include "cli/command.h"
#include "config/cluster_config.h"
#include "net/node_credentials.h"

namespace epochfs {
namespace {

namespace fs = std::filesystem;

struct InitOptions {
  fs::path config_path;
  fs::path directory;
};

// The content of one node's directory, as the systemd units in packaging/ read it.
struct NodeBundle {
  std::string name;
  proto::Role role;
  std::string address;
  std::string arguments;
};

std::vector<NodeBundle> list_bundles(const proto::ClusterMap& map) {
  std::vector<NodeBundle> bundles;
  bundles.reserve(map.server_addresses_size());
  for (int id = 0; id < map.server_addresses_size(); ++id) {
    bundles.push_back({fmt::format("server-{}", id), proto::ROLE_SERVER, map.server_addresses(id),
                       fmt::format("--id {}", id)});
  }
  for (const proto::Site& site : map.sites()) {
    for (int id = 0; id < site.edge_addresses_size(); ++id) {
      bundles.push_back({fmt::format("edge-{}-{}", site.name(), id), proto::ROLE_EDGE,
                         site.edge_addresses(id),
                         fmt::format("--site {} --id {}", site.name(), id)});
    }
  }
  return bundles;
}

// Debian resolves a machine's own name to 127.0.1.1, so a node with a host name listens on all
// interfaces.
std::string format_options_file(const NodeBundle& bundle) {
  const size_t separator_index = bundle.address.rfind(':');
  const std::string host = bundle.address.substr(0, separator_index);
  const bool is_host_name = !host.starts_with('[') && host != "localhost" &&
                            host.find_first_not_of("0123456789.") != std::string::npos;
  const std::string listen_option =
      is_host_name ? " --listen 0.0.0.0" + bundle.address.substr(separator_index) : "";
  return fmt::format("# Further options of {}; see `man epochfs`.\nOPTIONS=\"{}{}\"\n", bundle.name,
                     bundle.arguments, listen_option);
}

Result<void> initialize_cluster(const InitOptions& options) {
  ASSIGN_OR_RETURN(const ClusterConfig config, load_cluster_config(options.config_path));
  ASSIGN_OR_RETURN(const std::string config_text, read_whole_file(options.config_path));
  const std::vector<NodeBundle> bundles = list_bundles(config.cluster_map);
  const fs::path admin_path = options.directory / "admin.pem";
  std::vector<NodeCredentialFile> credentials = {{"admin", proto::ROLE_CLIENT, admin_path}};
  for (const NodeBundle& bundle : bundles) {
    credentials.push_back(
        {bundle.name, bundle.role, options.directory / bundle.name / "credential.pem"});
  }
  RETURN_IF_ERROR(issue_missing_credentials(options.directory / "authority", credentials));

  for (const NodeBundle& bundle : bundles) {
    const fs::path directory = options.directory / bundle.name;
    // The service user reads the cluster file, whatever the umask is here.
    fs::permissions(directory, fs::perms::others_read | fs::perms::others_exec,
                    fs::perm_options::add);
    RETURN_IF_ERROR(replace_file(directory / "cluster.toml", config_text));
    if (!fs::exists(directory / "options")) {
      RETURN_IF_ERROR(replace_file(directory / "options", format_options_file(bundle)));
    }
    fmt::print("Copy {}/ to /etc/epochfs/{}/ on {}\n", directory.string(),
               bundle.role == proto::ROLE_SERVER ? "server" : "edge",
               bundle.address.substr(0, bundle.address.rfind(':')));
  }
  fmt::print("{} is a client credential that may act as root.\n", admin_path.string());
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

}  // namespace epochfs
