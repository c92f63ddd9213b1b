#include "fuse/process/execution_locks.h"

#include <spdlog/spdlog.h>

namespace epochfs::fuse {
namespace {

// Serves as the owner and the file handle of a lock. The kernel's handles count up from 1.
uint64_t get_lock_handle(FileUse use) { return UINT64_MAX - static_cast<uint64_t>(use); }

}  // namespace

ExecutionLocks::ExecutionLocks(Runtime& runtime, client::Client& client, const HandleTable& handles)
    : runtime_(runtime),
      client_(client),
      handles_(handles),
      write_offset_(runtime.generate_random_number() % kMaxLockOffset) {}

Result<void> ExecutionLocks::lock_file(client::Operation& operation, InodeId inode_id, FileUse use,
                                       Task& release) {
  const LockKey key{inode_id, use};
  if (operation.get_pending_mutation() == nullptr) {
    ASSIGN_OR_RETURN(const auto conflict,
                     operation.lock_range(make_lock(key), client::LockAction::kTry));
    if (conflict) {
      return make_error(std::errc::text_file_busy, "another mount {} inode_id={}",
                        use == FileUse::kExecute ? "writes" : "executes", inode_id);
    }
  } else if (!release) {
    // The replay of a creation can take no lock. The creator's delegation makes this one local.
    runtime_.post_task(lifetime_.guard_callback([this, key] { lock_in_background(key); }));
  }
  uint32_t& request_count = request_counts_[key];
  if (!release) {
    ++request_count;
    release = [this, key] {
      if (--request_counts_.at(key) == 0 && !handles_.has_handle(key.first, key.second)) {
        runtime_.post_task(
            lifetime_.guard_callback([this, key] { unlock_if_unused(key.first, key.second); }));
      }
    };
  }
  return {};
}

void ExecutionLocks::unlock_if_unused(InodeId inode_id, FileUse use) {
  const auto element = request_counts_.find({inode_id, use});
  if (element != request_counts_.end() && element->second == 0 &&
      !handles_.has_handle(inode_id, use)) {
    request_counts_.erase(element);
    client_.unlock_file_handle(inode_id, get_lock_handle(use));
  }
}

void ExecutionLocks::restore_locks() {
  for (const auto& element : request_counts_) {
    lock_in_background(element.first);
  }
}

void ExecutionLocks::lock_in_background(const LockKey& key) {
  client_.run_operation([this, key](client::Operation& operation) {
    if (!request_counts_.contains(key)) {
      return;
    }
    const auto conflict = operation.lock_range(make_lock(key), client::LockAction::kTry);
    if (conflict && *conflict) {
      spdlog::warn("inode_id={} is executed and written on different mounts", key.first);
    }
  });
}

client::FileLock ExecutionLocks::make_lock(const LockKey& key) const {
  const auto [inode_id, use] = key;
  return {.target = {inode_id, proto::LOCK_FAMILY_EXECUTION},
          .range = use == FileUse::kExecute
                       ? LockRange{.mode = proto::LOCK_MODE_SHARED}
                       : LockRange{write_offset_, write_offset_ + 1, proto::LOCK_MODE_EXCLUSIVE},
          .owner_id = get_lock_handle(use),
          .file_handle = get_lock_handle(use)};
}

}  // namespace epochfs::fuse
