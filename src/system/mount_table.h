#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

// None of these functions accesses an epochfs mount, which may be blocked or dead.

namespace epochfs::system {

constexpr int kMaxSymlinkCount = 40;

struct MountEntry {
  std::string device_number;  // MAJOR:MINOR.
  std::filesystem::path mount_path;
  std::string type;
  std::string mount_id;
  std::string parent_mount_id;
  std::filesystem::path root_path = "/";  // Within the file system. It differs for a bind mount.
  bool is_read_only = false;

  [[nodiscard]] bool is_epochfs() const {
    return type == "fuse.epochfs" || type == "fuseblk.epochfs";
  }
};

// Parses the format of /proc/PID/mountinfo, and skips malformed lines.
[[nodiscard]] std::vector<MountEntry> parse_mount_table(std::string_view text);
// A `process_id` of 0 selects this process.
[[nodiscard]] Result<std::vector<MountEntry>> read_mount_table(pid_t process_id = 0);

// Returns the topmost entry that holds the resolved `path`, or nullptr.
[[nodiscard]] const MountEntry* find_mount_entry(const std::vector<MountEntry>& table,
                                                 const std::filesystem::path& path);

// Returns the absolute form of `path`. Follows symlinks, except those within an epochfs mount.
[[nodiscard]] Result<std::filesystem::path> resolve_path(const std::vector<MountEntry>& table,
                                                         const std::filesystem::path& path);

// Returns the epochfs mount that holds `path`, which need not exist.
[[nodiscard]] Result<MountEntry> find_epochfs_mount(const std::filesystem::path& path);

}  // namespace epochfs::system
