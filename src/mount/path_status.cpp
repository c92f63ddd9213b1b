#include "mount/path_status.h"

#include <absl/strings/escaping.h>

#include "mount/control_socket.h"
#include "system/canonical_path.h"

namespace epochfs::mount {
namespace {

constexpr auto kLookupTimeout = std::chrono::seconds(2);

}  // namespace

Result<PathStatus> query_path_status(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::vector<system::MountEntry> table, system::read_mount_table());
  std::filesystem::path current_path = path;
  for (int symlink_count = 0; symlink_count <= system::kMaxSymlinkCount; ++symlink_count) {
    ASSIGN_OR_RETURN(system::MountEntry mount, system::find_epochfs_mount(current_path));
    ASSIGN_OR_RETURN(current_path, system::resolve_path(table, current_path));
    const std::string relative_path =
        (mount.root_path.relative_path() / current_path.lexically_relative(mount.mount_path))
            .lexically_normal();
    ASSIGN_OR_RETURN(
        nlohmann::json report,
        send_control_request(mount, "status", {{"path", absl::CEscape(relative_path)}}));
    if (std::string target;
        absl::CUnescape(report.value("redirected_path", ""), &target) && !target.empty()) {
      current_path =
          target.starts_with('/')
              ? std::filesystem::path(target)
              : mount.mount_path /
                    ("/" / std::filesystem::path(target)).lexically_relative(mount.root_path);
      continue;
    }
    const bool needs_lookup = report.value("may_have_symlink", false) &&
                              current_path.lexically_relative(mount.mount_path) != ".";
    const Result<std::filesystem::path> canonical_path =
        needs_lookup ? system::get_canonical_path(current_path, kLookupTimeout) : current_path;
    if (!canonical_path) {
      return PathStatus{mount, std::move(report),
                        make_error(canonical_path.error().code,
                                   "cannot tell whether a symlink leads out of the mount {:?}: {}",
                                   mount.mount_path.string(), canonical_path.error().message)};
    }
    if (*canonical_path / "" == current_path / "") {
      return PathStatus{std::move(mount), std::move(report)};
    }
    current_path = *canonical_path;
  }
  return make_error(std::errc::too_many_symbolic_link_levels,
                    "cannot resolve {:?}: too many symlinks", path.string());
}

}  // namespace epochfs::mount
