#pragma once

#include <cstdint>

#include "client/client.h"
#include "fuse/handlers/request_runner.h"
#include "fuse/process/execution_locks.h"
#include "fuse/process/handle_table.h"
#include "fuse/process/lock_waiters.h"
#include "fuse/transport/libfuse.h"

namespace epochfs::fuse {

// The rules that depend on what the processes of this mount have open: ETXTBSY across mounts, and
// the errors after a lost file lock. Follows the threading rule of its Runtime.
class ProcessChecks {
 public:
  // The references must outlive this object.
  ProcessChecks(Runtime& runtime, client::Client& client)
      : client_(client), execution_locks_(runtime, client, handles_) {}

  // `info` is the reply to the OPEN or CREATE of `thread_id`.
  void add_handle(pid_t thread_id, InodeId inode_id, const fuse_file_info& info);
  void remove_handle(uint64_t file_handle);
  void handle_new_session() { execution_locks_.restore_locks(); }

  // If this is false, check_open has nothing to check.
  [[nodiscard]] static bool needs_open_check(int open_flags);
  // Each must precede the change, and fails with ETXTBSY if it conflicts with another mount. For a
  // file that the same attempt has created, check_open neither waits nor fails.
  [[nodiscard]] Result<void> check_open(FuseRequest& request, client::Operation& operation,
                                        InodeId inode_id, int open_flags);
  [[nodiscard]] Result<void> check_changes(FuseRequest& request, client::Operation& operation,
                                           InodeId inode_id,
                                           const client::AttributeChanges& changes);

  // For a write through an open handle, whose file another mount may have made executable since.
  // Includes check_mutation.
  [[nodiscard]] Result<void> check_write(FuseRequest& request, client::Operation& operation,
                                         InodeId inode_id);

  // Fails with EIO if the caller has lost a file lock; see check_no_lost_lock.
  [[nodiscard]] Result<void> check_mutation(const FuseRequest& request) const;
  // Whether a process that has lost a file lock could store to the pages of this READ or WRITE.
  [[nodiscard]] bool is_mappable_after_lost_lock(const FuseRequest& request,
                                                 uint64_t file_handle) const;

  [[nodiscard]] std::vector<uint64_t> list_execution_handles(InodeId inode_id) const {
    return handles_.list_handles(inode_id, FileUse::kExecute);
  }
  [[nodiscard]] bool is_read_write_handle(uint64_t file_handle) const {
    const FileHandle* handle = handles_.find_handle(file_handle);
    return handle != nullptr && handle->is_read_write;
  }
  [[nodiscard]] bool has_read_only_handle(InodeId inode_id) const {
    return handles_.has_handle(inode_id, FileUse::kRead);
  }

  [[nodiscard]] LockWaiters& get_lock_waiters() { return lock_waiters_; }

 private:
  client::Client& client_;
  HandleTable handles_;
  ExecutionLocks execution_locks_;
  LockWaiters lock_waiters_;
};

}  // namespace epochfs::fuse
