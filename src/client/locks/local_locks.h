#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "base/result.h"
#include "client/file_lock.h"

namespace epochfs::client {

// The locks that the owners on this client hold on one LockTarget.
class LocalLocks {
 public:
  static constexpr size_t kMaxLockCount = 4096;

  // Replaces the owner's locks within `lock.range`, whose mode may be NONE, and merges adjacent
  // ones of one mode. Returns whether that weakened a lock. Fails with ENOLCK, and changes nothing,
  // if the result would exceed kMaxLockCount, which applies to the provisional locks separately.
  Result<bool> assign_lock(const FileLock& lock);
  // Returns whether there was a lock to remove.
  bool remove_file_handle(uint64_t file_handle);
  void remove_provisional_locks();

  // Returns the conflicting lock of another owner with the lowest offset.
  [[nodiscard]] std::optional<FileLock> find_conflict(const FileLock& lock) const;
  [[nodiscard]] LockRanges get_locked_ranges() const;
  [[nodiscard]] const std::vector<FileLock>& get_locks() const { return locks_; }

 private:
  std::vector<FileLock> locks_;
};

}  // namespace epochfs::client
