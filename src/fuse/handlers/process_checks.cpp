#include "fuse/handlers/process_checks.h"

#include <fcntl.h>

#include <array>
#include <vector>

#include "fuse/process/lost_locks.h"
#include "model/executable.h"

namespace epochfs::fuse {

void ProcessChecks::add_handle(pid_t thread_id, InodeId inode_id, const fuse_file_info& info) {
  handles_.add_handle(info.fh, {.inode_id = inode_id,
                                .use = get_file_use(info.flags),
                                .is_read_write = (info.flags & O_ACCMODE) == O_RDWR,
                                .opener_thread_id = thread_id});
}

void ProcessChecks::remove_handle(uint64_t file_handle) {
  if (const auto handle = handles_.remove_handle(file_handle);
      handle && handle->use != FileUse::kRead) {
    execution_locks_.unlock_if_unused(handle->inode_id, handle->use);
  }
}

bool ProcessChecks::needs_open_check(int open_flags) {
  return get_file_use(open_flags) != FileUse::kRead || (open_flags & O_TRUNC) != 0;
}

// A lock on every written file would add a round trip to the open of each file of another mount.
Result<void> ProcessChecks::check_open(FuseRequest& request, client::Operation& operation,
                                       InodeId inode_id, int open_flags) {
  if (!needs_open_check(open_flags)) {
    return {};
  }
  // A read-write handle could store to pages that are already reserved.
  if ((open_flags & O_TRUNC) != 0 || (open_flags & O_ACCMODE) == O_RDWR) {
    RETURN_IF_ERROR(check_mutation(request));
  }
  if (get_file_use(open_flags) == FileUse::kExecute) {
    return execution_locks_.lock_file(operation, inode_id, FileUse::kExecute, request.on_finished);
  }
  ASSIGN_OR_RETURN(const proto::Access* access, operation.get_access(inode_id));
  if (!may_be_executed(*access)) {
    return {};
  }
  return execution_locks_.lock_file(operation, inode_id, FileUse::kWrite, request.on_finished);
}

Result<void> ProcessChecks::check_changes(FuseRequest& request, client::Operation& operation,
                                          InodeId inode_id,
                                          const client::AttributeChanges& changes) {
  if (changes.size_bytes) {
    return check_open(request, operation, inode_id, O_WRONLY);
  }
  if ((changes.mode.value_or(0) & kExecuteBits) == 0 ||
      !handles_.has_handle(inode_id, FileUse::kWrite)) {
    return {};
  }
  // The handles that were opened before the file became executable hold no lock yet. A chmod never
  // fails with ETXTBSY.
  Result<void> result =
      execution_locks_.lock_file(operation, inode_id, FileUse::kWrite, request.on_finished);
  return !result && result.error().code == std::errc::text_file_busy ? Result<void>() : result;
}

Result<void> ProcessChecks::check_write(FuseRequest& request, client::Operation& operation,
                                        InodeId inode_id) {
  RETURN_IF_ERROR(check_mutation(request));
  return check_open(request, operation, inode_id, O_WRONLY);
}

Result<void> ProcessChecks::check_mutation(const FuseRequest& request) const {
  return request.is_replayed
             ? Result<void>()
             : check_no_lost_lock(client_, handles_, std::array{request.caller.get_thread_id()});
}

// The kernel does not say which process has changed a page, so each read-write handle counts. The
// caller may also have inherited its handle from a process that has lost no lock.
bool ProcessChecks::is_mappable_after_lost_lock(const FuseRequest& request,
                                                uint64_t file_handle) const {
  if (client_.get_lost_lock_handles().empty() ||
      !handles_.has_handle(request.file_id, FileUse::kWrite)) {
    return false;
  }
  std::vector<pid_t> thread_ids = handles_.list_read_write_openers(request.file_id);
  if (const FileHandle* handle = handles_.find_handle(file_handle);
      handle != nullptr && handle->is_read_write && request.kind == RequestKind::kPageFill) {
    thread_ids.push_back(request.thread_id);
  }
  return !thread_ids.empty() && !check_no_lost_lock(client_, handles_, thread_ids);
}

}  // namespace epochfs::fuse
