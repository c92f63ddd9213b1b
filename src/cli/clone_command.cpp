#include <absl/strings/escaping.h>
#include <unistd.h>

#include <future>
#include <memory>

#include "cli/command.h"
#include "mount/control_socket.h"

namespace epochfs::cli {
namespace {

using nlohmann::json;

constexpr Duration kProgressInterval = std::chrono::seconds(1);

struct CloneArguments {
  std::filesystem::path source_path;
  std::filesystem::path destination_path;
  std::string snapshot_name;
};

void print_progress(const mount::OpenedPath& destination) {
  const std::string suffix =
      (std::filesystem::path(destination.argument.at("opened").get<std::string>()) /
       destination.argument.at("rest").get<std::string>())
          .parent_path();
  const json status =
      mount::send_control_request(destination.object.mount, "status").value_or(json::object());
  for (const json& job : status.value("jobs", json::array())) {
    if (job.at("command") == "clone" && job.at("path").get<std::string>().ends_with(suffix)) {
      fmt::print(stderr, "\r\033[KCloned {} paths", job.at("object_count").get<uint64_t>());
    }
  }
}

Result<void> run_clone(const CloneArguments& arguments) {
  ASSIGN_OR_RETURN(
      const mount::OpenedPath source,
      mount::open_path(arguments.source_path, arguments.snapshot_name.empty()
                                                  ? mount::OpenedPart::kWhole
                                                  : mount::OpenedPart::kExistingAncestor));
  ASSIGN_OR_RETURN(const mount::OpenedPath destination,
                   mount::open_path(arguments.destination_path, mount::OpenedPart::kParent));
  std::future<Result<json>> reply =
      std::async(isatty(STDERR_FILENO) != 0 ? std::launch::async : std::launch::deferred, [&] {
        return mount::send_control_request(destination.object.mount, "job",
                                           {{"source", source.argument},
                                            {"destination", destination.argument},
                                            {"snapshot", absl::CEscape(arguments.snapshot_name)}},
                                           {source.descriptor.get(), destination.descriptor.get()});
      });
  bool has_progress_line = false;
  for (; reply.wait_for(kProgressInterval) == std::future_status::timeout;
       has_progress_line = true) {
    print_progress(destination);
  }
  fmt::print(stderr, "{}", has_progress_line ? "\r\033[K" : "");
  if (const Result<json> result = reply.get(); !result) {
    return make_error(result.error().code, "cannot clone {:?} to {:?}: {}",
                      arguments.source_path.string(), arguments.destination_path.string(),
                      result.error().message);
  }
  return {};
}

}  // namespace

void add_clone_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "clone", "Copy a tree like `cp -a`, on the servers, at one instant and sharing its data");
  command.footer("Example: epochfs clone /mnt/epochfs/base/linux /mnt/epochfs/work/linux");
  const auto arguments = std::make_shared<CloneArguments>();
  command.add_option("SOURCE", arguments->source_path, "A directory or file in a mount")
      ->required();
  command
      .add_option("DESTINATION", arguments->destination_path, "An absent path in the same mount")
      ->required();
  command
      .add_option("--snapshot", arguments->snapshot_name,
                  "Copy SOURCE as it was in this snapshot. Needs root, and a parent of DESTINATION "
                  "that admits only root")
      ->type_name("NAME")
      ->check([](const std::string& name) { return name.empty() ? "the name is empty" : ""; });
  set_command_action(command, [arguments] { return run_clone(*arguments); });
}

}  // namespace epochfs::cli
