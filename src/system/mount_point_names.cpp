#include "system/mount_point_names.h"

#include <filesystem>
#include <string_view>

#include "base/whole_file.h"

namespace epochfs::system {

// A table can omit a parent, whose type is then unknown.
std::set<std::string> find_mount_point_names(const std::vector<MountEntry>& table) {
  std::set<std::string_view> foreign_mount_ids;
  for (const MountEntry& entry : table) {
    if (!entry.is_epochfs()) {
      foreign_mount_ids.insert(entry.mount_id);
    }
  }
  std::set<std::string> names;
  for (const MountEntry& entry : table) {
    if (!foreign_mount_ids.contains(entry.parent_mount_id)) {
      names.insert(entry.mount_path.filename());
    }
  }
  return names;
}

std::set<std::string> list_mount_point_names() {
  std::set<std::string> names;
  std::set<std::filesystem::path> namespaces;
  std::error_code error;
  for (std::filesystem::directory_iterator process("/proc", error); process != end(process);
       process.increment(error)) {
    std::error_code link_error;
    const std::filesystem::path link = read_symlink(process->path() / "ns/mnt", link_error);
    // The table omits the mounts outside the root directory of the process.
    if (link_error ||
        !namespaces
             .insert(link.native() + read_symlink(process->path() / "root", link_error).native())
             .second) {
      continue;
    }
    const std::string text = read_whole_file(process->path() / "mountinfo").value_or("");
    names.merge(find_mount_point_names(parse_mount_table(text)));
  }
  return names;
}

}  // namespace epochfs::system
