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
  [[nodiscard]] static Result<StateDirectory> open_path(const std::filesystem::path& path,
                                                        Duration lock_timeout);

  // Returns the session of a daemon that did not shut down, or 0.
  [[nodiscard]] Result<SessionId> read_session_id() const;
  // 0 records a clean shutdown.
  [[nodiscard]] Result<void> write_session_id(SessionId session_id) const;

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::filesystem::path get_disk_cache_path() const { return path_ / "disk-cache"; }
  [[nodiscard]] std::filesystem::path get_log_path() const { return path_ / "mount.log"; }

 private:
  StateDirectory(std::filesystem::path path, FileDescriptor lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  std::filesystem::path path_;
  FileDescriptor lock_;
};

}  // namespace epochfs::mount
