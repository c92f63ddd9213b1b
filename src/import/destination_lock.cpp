#include "import/destination_lock.h"

#include <spdlog/spdlog.h>

#include <thread>

namespace epochfs::tree_import {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(200);
constexpr uint64_t kFileHandle = 1;

Result<std::optional<client::FileLock>> try_lock(admin::BlockingClient& client,
                                                 const client::FileLock& lock) {
  return client.run_attempt([&](client::Operation& operation) {
    return operation.lock_range(lock, client::LockAction::kTry);
  });
}

}  // namespace

Result<void> DestinationLock::lock_directory(InodeId inode_id, proto::LockMode mode,
                                             const std::string& path) {
  last_lock_ = {.target = {inode_id, proto::LOCK_FAMILY_FLOCK},
                .range = {.mode = mode},
                .file_handle = kFileHandle};
  for (bool is_logged = false; !is_stopped_(); is_logged = true) {
    ASSIGN_OR_RETURN(const auto conflict, try_lock(client_, last_lock_));
    if (!conflict) {
      return {};
    }
    if (!is_logged) {
      spdlog::warn("waiting for another import at or beneath path={:?}", path);
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
  return make_error(std::errc::interrupted, "the import was stopped");
}

Result<void> DestinationLock::check_locks() {
  RETURN_IF_ERROR(try_lock(client_, last_lock_));  // Waits for a reclaim.
  if (!client_.check_handle_locks(kFileHandle)) {
    return make_error(std::errc::io_error,
                      "the session expired, so another import may have changed the destination; "
                      "repeat the command");
  }
  return {};
}

}  // namespace epochfs::tree_import
