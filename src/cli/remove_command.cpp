#include <memory>

#include "cli/command.h"
#include "mount/control_socket.h"

namespace epochfs::cli {
namespace {

Result<void> run_remove(const std::filesystem::path& path) {
  if (const std::filesystem::path name =
          (path.has_filename() ? path : path.parent_path()).filename();
      name == "." || name == "..") {
    return make_error(std::errc::invalid_argument, "cannot remove {:?}: it ends with {:?}",
                      path.string(), name.string());
  }
  ASSIGN_OR_RETURN(const mount::OpenedPath source,
                   mount::open_path(path, mount::OpenedPart::kWhole));
  if (const auto result = mount::send_control_request(
          source.object.mount, "job", {{"source", source.argument}}, {source.descriptor.get()});
      !result) {
    return make_error(result.error().code, "cannot remove {:?}: {}", path.string(),
                      result.error().message);
  }
  return {};
}

}  // namespace

void add_remove_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "remove", "Remove a name at once, and let the servers delete its tree in the background");
  const auto path = std::make_shared<std::filesystem::path>();
  command.add_option("PATH", *path, "A directory or file in a mount")->required();
  set_command_action(command, [path] { return run_remove(*path); });
}

}  // namespace epochfs::cli
