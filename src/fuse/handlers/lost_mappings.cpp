// Separates the page cache of a file from the mappings of the processes that have lost their locks
// on it, as all SQLite connections have on the index of their write-ahead log.
//
// They could store to each page that another process loads, so every page fault would have to fail.
// Their descriptors fail for good anyway, so the next read-write open revokes their kernel inode,
// and restarts with a new one.

#include <algorithm>
#include <cerrno>
#include <memory>
#include <vector>

#include "base/probe.h"
#include "fuse/handlers/handlers.h"
#include "fuse/process/process_memory.h"
#include "model/range_map.h"

namespace epochfs::fuse {
namespace {

bool has_writable_mapping(pid_t thread_id, const MountedFile& file) {
  return std::ranges::any_of(list_mappings(thread_id), [&](const MemoryMapping& mapping) {
    return mapping.is_shared_writable && mapping.device_number == file.device_number &&
           mapping.inode_number == file.inode_id;
  });
}

}  // namespace

// A revocation also ends the bind mounts and O_PATH descriptors of the file, and its other names
// would keep their dentries. So it is limited to a file that is mapped, and has one name.
Result<void> ProcessChecks::isolate_lost_mappings(FuseRequest& open, client::Operation& operation,
                                                  InodeId inode_id) {
  if (client_.get_lost_lock_handles().empty() || open.has_checked_lost_mappings ||
      !has_only_lost_handles(inode_id)) {
    return {};
  }
  for (const FileUse use : {FileUse::kRead, FileUse::kWrite}) {
    for (const uint64_t file_handle : handles_.list_handles(inode_id, use)) {
      if (Result<void> result = client_.check_handle_locks(file_handle);
          !result && result.error().code == client::kLockSuspended) {
        return result;
      }
    }
  }
  ASSIGN_OR_RETURN(const proto::Access* access, operation.get_access(inode_id));
  if (access->parent_ids_size() != 1) {
    return {};
  }
  open.has_checked_lost_mappings = true;
  std::vector<pid_t> thread_ids;
  for (const uint64_t file_handle : handles_.list_handles(inode_id, FileUse::kWrite)) {
    if (is_read_write_handle(file_handle)) {
      const FileHandle& handle = *handles_.find_handle(file_handle);
      thread_ids.insert(thread_ids.end(), {handle.opener_thread_id, handle.owner_process_id});
    }
  }
  FuseAdapter& adapter = get_adapter(open.handle);
  const MountedFile file{adapter.get_channel().get_locator().get_device_number(), inode_id};
  const auto is_mapped = std::make_shared<bool>(false);
  adapter.get_runtime().run_in_background(
      [=] {
        *is_mapped = std::ranges::any_of(
            thread_ids, [&](pid_t thread_id) { return has_writable_mapping(thread_id, file); });
      },
      [this, &adapter, is_mapped, inode_id, held = open.get_pointer()] {
        if (*is_mapped) {
          adapter.get_coherence().invalidate_ranges(
              {make_object_range(inode_id)}, [=, this] { revoke_lost_inode(held, inode_id); });
        } else {
          adapter.get_runner().run_request(held);
        }
      });
  return tl::unexpected(Error{kPostponed});
}

bool ProcessChecks::has_lost_handle(InodeId inode_id) const {
  return std::ranges::any_of(client_.get_lost_lock_handles(), [&](uint64_t file_handle) {
    const FileHandle* handle = handles_.find_handle(file_handle);
    return handle != nullptr && handle->inode_id == inode_id;
  });
}

bool ProcessChecks::has_only_lost_handles(InodeId inode_id) const {
  const auto is_lost = [this](uint64_t file_handle) { return client_.has_lost_lock(file_handle); };
  return handles_.has_handle(inode_id, FileUse::kWrite) &&
         !handles_.has_handle(inode_id, FileUse::kExecute) &&
         std::ranges::all_of(handles_.list_handles(inode_id, FileUse::kRead), is_lost) &&
         std::ranges::all_of(handles_.list_handles(inode_id, FileUse::kWrite), is_lost);
}

void ProcessChecks::revoke_lost_inode(const FuseRequestPointer& open, InodeId inode_id) {
  if (open->handle == nullptr) {
    return;
  }
  FuseAdapter& adapter = get_adapter(open->handle);
  const KernelInode* inode = adapter.get_coherence().get_inodes().find_inode(inode_id);
  if (inode == nullptr || inode->has_pages || !has_only_lost_handles(inode_id)) {
    adapter.get_runner().run_request(open);
    return;
  }
  PROBE("fuse.inode_of_lost_mappings_revoked");
  adapter.get_runner().fail_requests_for_inodes({inode_id}, std::errc{ESTALE});
  adapter.get_channel().get_node_ids().revoke_node_id(inode_id,
                                                      RevocationError::kStaleWithoutHandle);
  adapter.get_coherence().forget_inode(inode_id, UINT64_MAX);
  for (const uint64_t file_handle : handles_.list_handles(inode_id, FileUse::kWrite)) {
    handles_.clear_read_write_flag(file_handle);  // It reaches no page of the next inode.
  }
}

}  // namespace epochfs::fuse
