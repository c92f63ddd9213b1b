#include "system/process_links.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <filesystem>

#include "system/thread_files.h"

namespace epochfs::system {

std::set<ino_t> list_linked_inodes(dev_t device_number, const std::set<std::string>& names) {
  std::set<ino_t> inode_numbers;
  const auto inspect_link = [&](const std::filesystem::path& link) {
    std::error_code error;
    if (struct statx status{};
        names.contains(read_symlink(link, error).filename()) &&
        statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) == 0 &&
        makedev(status.stx_dev_major, status.stx_dev_minor) == device_number) {
      inode_numbers.insert(status.stx_ino);
    }
  };
  for (const pid_t process_id : list_processes()) {
    inspect_link(get_thread_path(process_id, "exe"));
    std::error_code error;
    for (std::filesystem::directory_iterator link(get_thread_path(process_id, "fd"), error);
         link != end(link); link.increment(error)) {
      inspect_link(link->path());
    }
  }
  return inode_numbers;
}

}  // namespace epochfs::system
