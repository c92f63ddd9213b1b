#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <memory>

#include "cli/allocator_options.h"
#include "cli/command.h"
#include "mount/mount_daemon.h"
#include "system/background_process.h"

namespace epochfs::cli {
namespace {

struct MountArguments {
  mount::MountDaemonOptions daemon;
  std::vector<std::string> option_lists;
  bool is_foreground = false;
};

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

Result<void> run_mount(MountArguments arguments) {
  mount::MountDaemonOptions& options = arguments.daemon;
  ASSIGN_OR_RETURN(options.mount, mount::parse_mount_options(arguments.option_lists));
  if (options.client.client_name.empty()) {
    options.client.client_name = get_host_name();
  }
  options.network.node_name = options.client.client_name;
  options.network.is_backup_test = options.mount.is_backup_test;
  if (!options.network.link_conditions_path
           .empty()) {  // It is read again after the daemon's chdir.
    options.network.link_conditions_path = absolute(options.network.link_conditions_path);
  }
  const auto run_daemon = [&](system::ReadinessCallback on_ready) {
    start_allocator_purging(options.mount.memory_limit_bytes);
    options.on_mounted = std::move(on_ready);
    return mount::run_mount_daemon(options);
  };
  if (arguments.is_foreground) {
    return run_daemon(
        [](const std::filesystem::path&) { sd_notify(0, "READY=1\nSTATUS=serving"); });
  }
  return system::run_in_background_process(run_daemon);
}

}  // namespace

void add_mount_command(CLI::App& parent) {
  CLI::App* command = parent.add_subcommand("mount", "Mount the file system");
  command->footer(mount::kMountOptionsHelp);
  const auto arguments = std::make_shared<MountArguments>();
  mount::MountDaemonOptions& options = arguments->daemon;
  command->add_option("mountpoint", options.mount_path, "An existing directory")
      ->type_name("DIR")
      ->required();
  command
      ->add_option("--server", options.client.server_addresses,
                   "Address of a server. One is enough; repeat the option for more")
      ->type_name("HOST:PORT")
      ->allow_extra_args(false)
      ->required();
  command
      ->add_option("--credential", options.network.credential_path,
                   "Written by `epochfs credential`")
      ->type_name("FILE")
      ->required();
  command
      ->add_option("--state-directory", options.state_directory,
                   "Private directory for the data cache and the log; created if absent")
      ->type_name("DIR")
      ->required();
  command->add_option("--site", options.client.site_name,
                      "The office whose edges to use (default: none)");
  CLI::Option* name = command->add_option("--name", options.client.client_name,
                                          "The name that others see (default: the host name)");
  add_metrics_option(*command, options.metrics_address);
  command->add_flag("--foreground", arguments->is_foreground,
                    "Do not return after mounting, and log to standard error");
  command->add_option("-o,--options", arguments->option_lists, "Comma-separated mount options")
      ->type_name("OPTIONS")
      ->allow_extra_args(false);
  command
      ->add_option("--link-conditions", options.network.link_conditions_path,
                   "Emulated network of a local cluster")
      ->type_name("FILE")
      ->needs(name);
  set_command_action(*command, [arguments] { return run_mount(*arguments); });
}

}  // namespace epochfs::cli
