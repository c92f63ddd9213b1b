#include <memory>

#include "cli/command.h"
#include "mount/control_socket.h"
#include "system/mount_table.h"

namespace epochfs::cli {

void add_suspend_commands(CLI::App& parent) {
  const auto add_command = [&](const char* name, const char* description) {
    CLI::App* command = parent.add_subcommand(name, description);
    const auto path = std::make_shared<std::filesystem::path>();
    command->add_option("path", *path, "The mount point")->type_name("PATH")->required();
    set_command_action(*command, [name, path]() -> Result<void> {
      ASSIGN_OR_RETURN(const system::MountEntry mount, system::find_epochfs_mount(*path));
      RETURN_IF_ERROR(mount::send_control_request(mount, name));
      return {};
    });
  };
  add_command("suspend", "Flush a mount and end its session, before the machine sleeps");
  add_command("resume", "Let a suspended mount open a new session");
}

}  // namespace epochfs::cli
