#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "client/client.h"
#include "fuse/handlers/request_runner.h"
#include "fuse/process/descriptor_prober.h"
#include "fuse/process/descriptor_scanner.h"
#include "fuse/process/execution_locks.h"
#include "fuse/process/handle_table.h"
#include "fuse/process/lock_waiters.h"
#include "fuse/transport/libfuse.h"

namespace epochfs::fuse {

class FuseAdapter;

// The rules that depend on what the processes of this mount have open: ETXTBSY across mounts, and
// the errors after a lost file lock. Follows the threading rule of its Runtime.
class ProcessChecks {
 public:
  // The references must outlive this object.
  ProcessChecks(Runtime& runtime, client::Client& client, Kernel& kernel)
      : client_(client),
        execution_locks_(runtime, client, handles_),
        prober_(runtime, kernel),
        scanner_(kernel) {}

  // `info` is the reply to the OPEN or CREATE of `thread_id`.
  void add_handle(pid_t thread_id, InodeId inode_id, const fuse_file_info& info);
  void remove_handle(uint64_t file_handle);
  void handle_new_session();
  void handle_lock_call(const client::FileLock& lock, pid_t thread_id) {
    record_lock_origin(handles_, lock.file_handle, thread_id);
    handles_.add_lock_owner(lock.file_handle, lock.owner_id);
  }
  void handle_close(uint64_t file_handle, uint64_t owner_id) {
    handles_.remove_lock_owner(file_handle, owner_id);
  }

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

  // Fails with EIO if the caller has lost a file lock; see LostLockCheck. This and the next
  // method can fail with kPostponed, and read /proc only while a handle with a lost lock is open.
  [[nodiscard]] Result<void> check_mutation(FuseRequest& request);
  // Whether a process that has lost a file lock could store to the pages of this READ or WRITE.
  [[nodiscard]] Result<bool> is_mappable_after_lost_lock(FuseRequest& request,
                                                         uint64_t file_handle);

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
  [[nodiscard]] DescriptorProber& get_prober() { return prober_; }
  // Whether a descriptor of the file has lost a lock.
  [[nodiscard]] bool has_lost_handle(InodeId inode_id) const;

 private:
  [[nodiscard]] Result<void> check_no_lost_lock(FuseRequest& request,
                                                std::span<const pid_t> thread_ids);
  // Starts the scan or probe that the check of `request` needs after `result`, if there is one.
  [[nodiscard]] bool start_check_job(FuseRequest& request, const Result<void>& result);
  void resume_check_waiters(FuseAdapter& adapter, pid_t thread_id);
  // See lost_mappings.cpp.
  [[nodiscard]] Result<void> isolate_lost_mappings(FuseRequest& open, client::Operation& operation,
                                                   InodeId inode_id);
  [[nodiscard]] bool has_only_lost_handles(InodeId inode_id) const;
  void revoke_lost_inode(const FuseRequestPointer& open, InodeId inode_id);

  client::Client& client_;
  HandleTable handles_;
  ExecutionLocks execution_locks_;
  LockWaiters lock_waiters_;
  DescriptorProber prober_;
  DescriptorScanner scanner_;
  // The handles whose openers have passed check_no_lost_lock in this session. A write-back relies
  // on that, because an exiting process cannot be probed.
  std::set<uint64_t> verified_handles_;
  // A write-back scans the other openers on the event loop, so all write-backs share the results.
  std::shared_ptr<LostLockCheck> write_back_check_;
  // One thread can send thousands of asynchronous requests, so it has one scan or probe at a time.
  // The requests that wait for that job, by thread.
  std::map<pid_t, std::vector<FuseRequestPointer>> check_waiters_;
};

}  // namespace epochfs::fuse
