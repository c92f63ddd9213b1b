#include <absl/strings/escaping.h>
#include <fmt/chrono.h>

#include <memory>

#include "cli/command.h"
#include "config/quantity.h"
#include "mount/control_socket.h"

namespace epochfs::cli {
namespace {

using nlohmann::json;

struct SnapshotArguments {
  std::filesystem::path path;
  std::string name;
  bool is_json = false;
};

Result<json> send_request(const std::string& action, const SnapshotArguments& arguments) {
  ASSIGN_OR_RETURN(const mount::OpenedPath path,
                   mount::open_path(std::filesystem::weakly_canonical(arguments.path),
                                    mount::OpenedPart::kWhole));
  return mount::send_control_request(path.object.mount, "snapshot",
                                     {{"action", action}, {"name", absl::CEscape(arguments.name)}},
                                     {path.descriptor.get()});
}

void print_catalog(const json& catalog) {
  constexpr auto kRowFormat = "{:20}  {:9}  {:>10}  {}\n";
  fmt::print(kRowFormat, "TIME", "KIND", "RETAINED", "NAME");
  for (const json& snapshot : catalog.at("snapshots")) {
    const Duration time(snapshot.at("time_ns").get<int64_t>());
    fmt::print(kRowFormat, fmt::format("{:%FT%TZ}", fmt::gmtime(time / std::chrono::seconds(1))),
               snapshot.at("kind").get<std::string>(),
               config::format_size_bytes(snapshot.at("retained_bytes")),
               absl::Utf8SafeCEscape(snapshot.at("name").get<std::string>()));
  }
}

}  // namespace

void add_snapshot_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "snapshot", "List and delete the snapshots that release 0.4.0 has taken");
  command.require_subcommand(1);
  command.footer("No command can read a snapshot, so none can be created or scheduled.");
  const auto arguments = std::make_shared<SnapshotArguments>();
  const auto add_action = [&](const std::string& name,
                              const std::string& description) -> CLI::App& {
    CLI::App& action = *command.add_subcommand(name, description);
    action.add_option("PATH", arguments->path, "A path in a mount")->required();
    set_command_action(action, [name, arguments]() -> Result<void> {
      ASSIGN_OR_RETURN(const json catalog, send_request(name, *arguments));
      if (arguments->is_json) {
        fmt::print("{}\n", catalog.dump());
      } else if (name == "list") {
        print_catalog(catalog);
      }
      return {};
    });
    return action;
  };
  add_action("list", "List the snapshots")
      .add_flag("--json", arguments->is_json, "Print one JSON object");
  add_action("delete", "Delete a snapshot; its space returns in the background")
      .add_option("NAME", arguments->name, "The snapshot")
      ->required();
}

}  // namespace epochfs::cli
