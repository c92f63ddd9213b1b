#pragma once

#include "client/client_fixture.h"
#include "client/locks/local_locks.h"

namespace epochfs::client {

inline constexpr proto::LockMode kShared = proto::LOCK_MODE_SHARED;
inline constexpr proto::LockMode kExclusive = proto::LOCK_MODE_EXCLUSIVE;

using LockResult = Result<std::optional<FileLock>>;

// Each owner has one file handle, with the same number.
inline FileLock make_lock(InodeId inode_id, uint64_t owner_id, const LockRange& range,
                          proto::LockFamily family = proto::LOCK_FAMILY_FCNTL) {
  return {
      .target = {inode_id, family}, .range = range, .owner_id = owner_id, .file_handle = owner_id};
}

inline LockResult run_lock(TestClient& client, const FileLock& lock,
                           LockAction action = LockAction::kTry) {
  return client.run_attempt(
      [=](Operation& operation) { return operation.lock_range(lock, action); });
}

inline bool try_lock(TestClient& client, const FileLock& lock) {
  return !run_lock(client, lock).value();
}

}  // namespace epochfs::client
