#include "system/mount_point_names.h"

#include <filesystem>
#include <map>
#include <string_view>

#include "base/whole_file.h"

namespace epochfs::system {

// A table can omit a parent, whose type is then unknown.
std::set<std::filesystem::path> find_mount_point_paths(const std::vector<MountEntry>& table) {
  std::map<std::string_view, const MountEntry*> entries;
  for (const MountEntry& entry : table) {
    entries[entry.mount_id] = &entry;
  }
  std::set<std::filesystem::path> paths;
  for (const MountEntry& entry : table) {
    const auto parent = entries.find(entry.parent_mount_id);
    if (parent == entries.end()) {
      paths.insert(entry.mount_path);
    } else if (parent->second->is_epochfs()) {
      const std::filesystem::path suffix =
          entry.mount_path.lexically_relative(parent->second->mount_path);
      paths.insert(suffix == "." ? parent->second->root_path : parent->second->root_path / suffix);
    }
  }
  return paths;
}

std::set<std::filesystem::path> list_mount_point_paths() {
  std::set<std::filesystem::path> paths;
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
    paths.merge(find_mount_point_paths(parse_mount_table(text)));
  }
  return paths;
}

std::set<std::string> list_mount_point_names() {
  std::set<std::string> names;
  for (const std::filesystem::path& path : list_mount_point_paths()) {
    names.insert(path.filename());
  }
  return names;
}

}  // namespace epochfs::system
