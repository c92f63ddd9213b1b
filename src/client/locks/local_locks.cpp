#include "client/locks/local_locks.h"

#include <algorithm>
#include <utility>

namespace epochfs::client {

Result<bool> LocalLocks::assign_lock(const FileLock& lock) {
  const auto is_same_call = [&](const FileLock& held) {
    return held.is_provisional && held.call_id == lock.call_id;
  };
  if (lock.is_provisional && lock.range.mode == proto::LOCK_MODE_NONE) {
    return std::erase_if(locks_, is_same_call) != 0;
  }
  const auto& [begin_offset, end_offset, mode] = lock.range;
  FileLock merged = lock;
  bool is_weakened = false;
  std::vector<FileLock> locks;
  for (const FileLock& held : locks_) {
    if (is_same_call(held)) {
      continue;
    }
    if (held.owner_id != lock.owner_id || held.is_provisional || lock.is_provisional ||
        held.range.end_offset < begin_offset || end_offset < held.range.begin_offset) {
      locks.push_back(held);
    } else if (held.range.mode == mode) {
      merged.range.begin_offset = std::min(merged.range.begin_offset, held.range.begin_offset);
      merged.range.end_offset = std::max(merged.range.end_offset, held.range.end_offset);
    } else {
      is_weakened = is_weakened || (held.range.mode > mode && held.range.overlaps(lock.range));
      if (held.range.begin_offset < begin_offset) {
        locks.emplace_back(held).range.end_offset = begin_offset;
      }
      if (end_offset < held.range.end_offset) {
        locks.emplace_back(held).range.begin_offset = end_offset;
      }
    }
  }
  if (mode != proto::LOCK_MODE_NONE) {
    locks.push_back(merged);
  }
  if (std::cmp_greater(std::ranges::count(locks, lock.is_provisional, &FileLock::is_provisional),
                       kMaxLockCount)) {
    return make_error(std::errc::no_lock_available, "inode_id={} would have more than {} locks",
                      lock.target.inode_id, kMaxLockCount);
  }
  locks_ = std::move(locks);
  return is_weakened;
}

bool LocalLocks::remove_file_handle(uint64_t file_handle) {
  return std::erase_if(locks_,
                       [&](const FileLock& lock) { return lock.file_handle == file_handle; }) != 0;
}

void LocalLocks::remove_provisional_locks() {
  std::erase_if(locks_, [](const FileLock& lock) { return lock.is_provisional; });
}

std::optional<FileLock> LocalLocks::find_conflict(const FileLock& lock) const {
  std::optional<FileLock> conflict;
  for (const FileLock& held : locks_) {
    if (held.owner_id != lock.owner_id && held.range.conflicts_with(lock.range) &&
        (!conflict || held.range.begin_offset < conflict->range.begin_offset)) {
      conflict = held;
    }
  }
  return conflict;
}

LockRanges LocalLocks::get_locked_ranges() const {
  LockRanges ranges;
  for (const FileLock& lock : locks_) {
    ranges.add_range(lock.range);
  }
  return ranges;
}

}  // namespace epochfs::client
