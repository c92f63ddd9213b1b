#include "system/mount_point_names.h"

#include <mntent.h>

#include <array>
#include <climits>
#include <filesystem>

namespace epochfs::system {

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
    if (FILE* table = setmntent((process->path() / "mounts").c_str(), "re")) {
      mntent entry{};
      std::array<char, size_t{4} * PATH_MAX> buffer{};
      while (getmntent_r(table, &entry, buffer.data(), buffer.size()) != nullptr) {
        names.insert(std::filesystem::path(entry.mnt_dir).filename());
      }
      endmntent(table);
    }
  }
  return names;
}

}  // namespace epochfs::system
