#include <memory>

#include "cli/command.h"
#include "fuse/control_socket.h"

namespace epochfs {

void add_flush_command(CLI::App& parent) {
  CLI::App* command = parent.add_subcommand(
      "flush", "Wait until the datacenter has committed everything that a mount has accepted");
  const auto path = std::make_shared<std::filesystem::path>();
  command->add_option("path", *path, "A path in the mount")->type_name("PATH")->required();
  set_command_action(*command, [path]() -> Result<void> {
    ASSIGN_OR_RETURN(const MountEntry mount, find_epochfs_mount(*path));
    RETURN_IF_ERROR(send_control_request(mount, "flush"));
    return {};
  });
}

}  // namespace epochfs
