#include <memory>

#include "cli/command.h"
#include "mount/control_socket.h"
#include "mount/path_status.h"
#include "mount/status_text.h"
#include "system/mount_point.h"

namespace epochfs::cli {
namespace {

// A discard makes the lookups of the affected names fail.
Result<system::MountEntry> find_mount(const std::filesystem::path& path) {
  Result<system::MountEntry> mount = system::look_up_epochfs_mount(path);
  if (mount ||
      (mount.error().code != std::errc::io_error && mount.error().code != std::errc{ESTALE})) {
    return mount;
  }
  return mount::query_path_status(path).map(
      [](const mount::PathStatus& status) { return status.mount; });
}

Result<void> recover_mount(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const system::MountEntry mount, find_mount(path));
  ASSIGN_OR_RETURN(const nlohmann::json report, mount::send_control_request(mount, "recover"));
  if (const nlohmann::json& discarded = report.at("discarded"); discarded.is_null()) {
    fmt::print("No epoch was discarded.\n");
  } else {
    fmt::print("{}The mount is writable again. Open files that still give EIO must be reopened.\n",
               mount::format_discarded_epochs(discarded));
  }
  return {};
}

}  // namespace

void add_recover_command(CLI::App& parent) {
  CLI::App* command = parent.add_subcommand(
      "recover", "Report a mount's discarded epochs and make it writable again");
  const auto path = std::make_shared<std::filesystem::path>();
  command->add_option("path", *path, "A path in the mount")->type_name("PATH")->required();
  set_command_action(*command, [path] { return recover_mount(*path); });
}

}  // namespace epochfs::cli
