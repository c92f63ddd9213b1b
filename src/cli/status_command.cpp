#include <absl/strings/escaping.h>

#include <memory>

#include "cli/command.h"
#include "mount/control_socket.h"
#include "mount/status_text.h"

namespace epochfs::cli {
namespace {

struct StatusArguments {
  std::filesystem::path path;
  bool is_json = false;
};

Result<void> print_status(const StatusArguments& arguments) {
  ASSIGN_OR_RETURN(const system::MountEntry mount, system::find_epochfs_mount(arguments.path));
  ASSIGN_OR_RETURN(const std::vector<system::MountEntry> table, system::read_mount_table());
  ASSIGN_OR_RETURN(const std::filesystem::path path, system::resolve_path(table, arguments.path));
  const std::filesystem::path relative_path = path.lexically_relative(mount.mount_path);
  ASSIGN_OR_RETURN(const nlohmann::json status,
                   mount::send_control_request(mount, "status",
                                               {{"path", absl::CEscape(relative_path.string())}}));
  fmt::print("{}", arguments.is_json ? status.dump() + '\n' : mount::format_status(status));
  return {};
}

}  // namespace

void add_status_command(CLI::App& parent) {
  CLI::App* command = parent.add_subcommand(
      "status",
      "Show a mount's unsaved work and waits, who holds a path, and the cluster's health");
  const auto arguments = std::make_shared<StatusArguments>();
  command->add_option("path", arguments->path, "A path in the mount")
      ->type_name("PATH")
      ->required();
  command->add_flag("--json", arguments->is_json, "Print one JSON object");
  set_command_action(*command, [arguments] { return print_status(*arguments); });
}

}  // namespace epochfs::cli
