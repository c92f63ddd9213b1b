#include <memory>

#include "cli/command.h"
#include "mount/control_socket.h"
#include "system/mount_table.h"

namespace epochfs::cli {

void add_suspend_commands(CLI::App& parent) {
  const auto keeps_session = std::make_shared<bool>(false);
  const auto add_command = [&](const char* name, const char* description) {
    CLI::App* command = parent.add_subcommand(name, description);
    const auto path = std::make_shared<std::filesystem::path>();
    command->add_option("path", *path, "The mount point")->type_name("PATH")->required();
    set_command_action(*command, [name, path, keeps_session]() -> Result<void> {
      ASSIGN_OR_RETURN(const system::MountEntry mount, system::find_epochfs_mount(*path));
      // A daemon of release 0.4.0 would ignore an argument, and end its session. It can only flush.
      Result<nlohmann::json> reply =
          mount::send_control_request(mount, *keeps_session ? "suspend_keeping_session" : name);
      if (*keeps_session && !reply && reply.error().code == std::errc::not_supported) {
        reply = mount::send_control_request(mount, "flush");
      }
      RETURN_IF_ERROR(reply);
      return {};
    });
    return command;
  };
  add_command("suspend", "Flush a mount and end its session, before the machine sleeps")
      ->add_flag(
          "--keep-session", *keeps_session,
          "Keep the session unless it is idle, because the network stops before the programs do");
  add_command("resume", "Tell a suspended mount that the machine is awake");
  add_command("abort", "Fail all calls on a mount and drop its cached pages, before `umount -f`");
}

}  // namespace epochfs::cli
