#include <memory>

#include "cli/command.h"
#include "mount/path_status.h"
#include "mount/status_text.h"

namespace epochfs::cli {
namespace {

struct StatusArguments {
  std::filesystem::path path;
  bool is_json = false;
};

Result<void> print_status(const StatusArguments& arguments) {
  ASSIGN_OR_RETURN(const mount::PathStatus status, mount::query_path_status(arguments.path));
  fmt::print("{}",
             arguments.is_json ? status.report.dump() + '\n' : mount::format_status(status.report));
  return status.resolution;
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
