#include <memory>

#include "cli/command.h"
#include "mount/control_socket.h"
#include "system/mount_point.h"

namespace epochfs::cli {

void add_flush_command(CLI::App& parent) {
  CLI::App* command = parent.add_subcommand(
      "flush", "Wait until the datacenter has committed everything that a mount has accepted");
  const auto path = std::make_shared<std::filesystem::path>();
  command->add_option("path", *path, "A path in the mount")->type_name("PATH")->required();
  set_command_action(*command, [path]() -> Result<void> {
    ASSIGN_OR_RETURN(const system::MountEntry mount, system::look_up_epochfs_mount(*path));
    RETURN_IF_ERROR(mount::send_control_request(mount, "flush"));
    return {};
  });
}

}  // namespace epochfs::cli
