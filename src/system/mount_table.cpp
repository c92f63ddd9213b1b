#include "system/mount_table.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <deque>

#include "base/whole_file.h"

namespace epochfs::system {
namespace {

constexpr size_t kDeviceFieldIndex = 2;
constexpr size_t kRootPathFieldIndex = 3;
constexpr size_t kMountPathFieldIndex = 4;
constexpr size_t kOptionsFieldIndex = 5;

bool is_within(const std::filesystem::path& path, const std::filesystem::path& directory) {
  return std::ranges::mismatch(directory, path).in1 == directory.end();
}

}  // namespace

std::vector<MountEntry> parse_mount_table(std::string_view text) {
  std::vector<MountEntry> table;
  for (const absl::string_view line :
       absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    // The separator precedes the type, the source and the options of the file system.
    const auto separator = std::ranges::find(fields, "-");
    std::string mount_path;
    std::string root_path;
    if (fields.end() - separator >= 4 && fields.size() > kOptionsFieldIndex &&
        absl::CUnescape(fields[kMountPathFieldIndex], &mount_path) &&
        absl::CUnescape(fields[kRootPathFieldIndex], &root_path)) {
      table.push_back(
          {fields[kDeviceFieldIndex], mount_path, separator[1], fields[0], fields[1], root_path,
           fields[kOptionsFieldIndex].starts_with("ro") || separator[3].starts_with("ro")});
    }
  }
  return table;
}

Result<std::vector<MountEntry>> read_mount_table(pid_t process_id) {
  ASSIGN_OR_RETURN(
      const std::string text,
      read_whole_file(fmt::format("/proc/{}/mountinfo",
                                  process_id == 0 ? "self" : std::to_string(process_id))));
  return parse_mount_table(text);
}

const MountEntry* find_mount_entry(const std::vector<MountEntry>& table,
                                   const std::filesystem::path& path) {
  const MountEntry* best = nullptr;
  for (const MountEntry& entry : table) {
    if (is_within(path, entry.mount_path) &&
        (best == nullptr || is_within(entry.mount_path, best->mount_path))) {
      best = &entry;
    }
  }
  return best;
}

Result<std::filesystem::path> resolve_path(const std::vector<MountEntry>& table,
                                           const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::path absolute_path = std::filesystem::absolute(path, error);
  if (error) {
    return make_error(static_cast<std::errc>(error.value()), "cannot resolve {:?}: {}",
                      path.string(), error.message());
  }
  std::deque<std::filesystem::path> components(absolute_path.begin(), absolute_path.end());
  std::filesystem::path resolved;
  for (int symlink_count = 0; !components.empty();) {
    const std::filesystem::path component = std::move(components.front());
    components.pop_front();
    if (component.empty() || component == ".") {
      continue;
    }
    resolved = component == ".." ? resolved.parent_path() : resolved / component;
    const MountEntry* mount = find_mount_entry(table, resolved);
    if (mount != nullptr && mount->is_epochfs()) {
      continue;
    }
    const std::filesystem::path target = std::filesystem::read_symlink(resolved, error);
    if (error) {
      continue;
    }
    if (++symlink_count > kMaxSymlinkCount) {
      return make_error(std::errc::too_many_symbolic_link_levels,
                        "cannot resolve {:?}: too many symlinks", path.string());
    }
    components.insert(components.begin(), target.begin(), target.end());
    resolved = resolved.parent_path();
  }
  return resolved;
}

Result<MountEntry> find_epochfs_mount(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::vector<MountEntry> table, read_mount_table());
  ASSIGN_OR_RETURN(const std::filesystem::path resolved, resolve_path(table, path));
  const MountEntry* mount = find_mount_entry(table, resolved);
  if (mount == nullptr || !mount->is_epochfs()) {
    return make_error(std::errc::invalid_argument, "{:?} is not in an epochfs mount",
                      path.string());
  }
  return *mount;
}

}  // namespace epochfs::system
