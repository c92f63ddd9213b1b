#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "base/units.h"
#include "model/identifiers.h"

namespace epochfs::mount {

// The private directory of one mount. Losing it loses no saved data.
class StateDirectory {
 public:
  // Creates the directory if it is absent, gives it mode 0700, and locks it. Waits up to
  // `lock_timeout` for a daemon that is still exiting.
  //
  // A daemon keeps running after the unmount of its mount point if a container or a process still
  // uses its file system. If that mount point was `mount_path`, the result is a numbered
  // subdirectory of `configured_path`, which must be outside that resolved `mount_path`.
  [[nodiscard]] static Result<StateDirectory> open_path(
      const std::filesystem::path& configured_path, const std::filesystem::path& mount_path,
      Duration lock_timeout);

  // Call it once the file system is mounted. Logs an error.
  void record_mount_path(const std::filesystem::path& mount_path) const;
  // Returns the session of a daemon that did not shut down, or 0.
  [[nodiscard]] Result<SessionId> read_session_id() const;
  // 0 records a clean shutdown.
  [[nodiscard]] Result<void> write_session_id(SessionId session_id) const;

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::filesystem::path get_disk_cache_path() const { return path_ / "disk-cache"; }
  // The daemons of one mount point share that file, and merge their ids into it.
  [[nodiscard]] std::filesystem::path get_revocation_path() const {
    return top_path_ / "revocations";
  }
  [[nodiscard]] std::filesystem::path get_log_path() const { return path_ / "mount.log"; }

 private:
  StateDirectory(std::filesystem::path path, FileDescriptor lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  // Does not wait. Fails with EBUSY if another daemon has the lock.
  [[nodiscard]] static Result<StateDirectory> lock_directory(const std::filesystem::path& path);
  // Deletes their caches, and takes over the session of a daemon that did not shut down.
  void collect_unused_subdirectories() const;

  std::filesystem::path path_;
  std::filesystem::path top_path_;  // The resolved `configured_path` of open_path.
  FileDescriptor lock_;
};

}  // namespace epochfs::mount
