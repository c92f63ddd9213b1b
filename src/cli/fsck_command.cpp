#include <memory>
#include <string>
#include <string_view>

#include "cli/command.h"
#include "mount/control_socket.h"
#include "system/mount_point.h"

namespace epochfs::cli {
namespace {

// A warning names a replica that was not read completely.
std::string_view get_verdict(const nlohmann::json& report) {
  if (!report.at("defects").empty()) {
    return "damaged";
  }
  return report.at("warnings").empty() ? "clean" : "incomplete";
}

Result<void> check_file_system(const std::filesystem::path& path, bool is_json) {
  ASSIGN_OR_RETURN(const system::MountEntry mount, system::look_up_epochfs_mount(path));
  ASSIGN_OR_RETURN(const nlohmann::json report, mount::send_control_request(mount, "fsck"));
  const nlohmann::json& defects = report.at("defects");
  if (is_json) {
    fmt::print("{}\n", report.dump());
  } else {
    for (const nlohmann::json& warning : report.at("warnings")) {
      fmt::print("warning: {}\n", warning.get<std::string>());
    }
    for (const nlohmann::json& defect : defects) {
      fmt::print("defect: {}\n", defect.get<std::string>());
    }
    fmt::print("Checked {} objects in {} bytes, and compared {} replicas: {}.\n",
               report.at("object_count").get<uint64_t>(), report.at("used_bytes").get<uint64_t>(),
               report.at("compared_replica_count").get<uint64_t>(), get_verdict(report));
  }
  if (!defects.empty()) {
    return make_error(std::errc::io_error, "found {} defects", defects.size());
  }
  return {};
}

}  // namespace

void add_fsck_command(CLI::App& parent) {
  CLI::App* command = parent.add_subcommand(
      "fsck",
      "Check the namespace, space accounting and replica agreement of a mounted file system");
  const auto path = std::make_shared<std::filesystem::path>();
  const auto is_json = std::make_shared<bool>();
  command->add_option("path", *path, "A path in the mount")->type_name("PATH")->required();
  command->add_flag("--json", *is_json, "Print the report as one JSON object");
  set_command_action(*command, [path, is_json] { return check_file_system(*path, *is_json); });
}

}  // namespace epochfs::cli
