#include "fuse/transport/open_delegations.h"

#include <fcntl.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "fuse/process/handle_table.h"

namespace epochfs::fuse {
namespace {

constexpr size_t kMaxFilesPerShard = 512;
// Bounds the linear searches. A handle that stays open for long gains nothing here.
constexpr size_t kMaxHandlesPerShard = 32;

}  // namespace

std::optional<uint64_t> OpenDelegations::try_to_open(InodeId inode_id, pid_t thread_id, int flags) {
  if (thread_id == 0 || get_file_use(flags) != FileUse::kRead || (flags & O_TRUNC) != 0) {
    return std::nullopt;
  }
  Shard& shard = get_shard(inode_id);
  const MutexLock lock(shard.mutex);
  if (!shard.file_ids.contains(inode_id) || shard.handles.size() == kMaxHandlesPerShard ||
      std::ranges::count(shard.excluded_thread_ids, thread_id) != 0) {
    return std::nullopt;
  }
  shard.handles.push_back({inode_id, thread_id});
  initialize_handle_(shard.handles.back());
  return shard.handles.back().file_handle;
}

bool OpenDelegations::try_to_release(InodeId inode_id, uint64_t file_handle) {
  Shard& shard = get_shard(inode_id);
  const MutexLock lock(shard.mutex);
  return std::erase_if(shard.handles, [&](const DelegatedHandle& handle) {
           return handle.file_handle == file_handle;
         }) != 0;
}

std::optional<InodeId> OpenDelegations::delegate_file(InodeId inode_id,
                                                      std::vector<pid_t> excluded_thread_ids) {
  Shard& shard = get_shard(inode_id);
  const MutexLock lock(shard.mutex);
  const std::optional<InodeId> evicted_id = shard.file_ids.size() >= kMaxFilesPerShard
                                                ? std::optional(*shard.file_ids.begin())
                                                : std::nullopt;
  shard.file_ids.insert(inode_id);
  shard.excluded_thread_ids = std::move(excluded_thread_ids);
  return evicted_id;
}

std::vector<DelegatedHandle> OpenDelegations::revoke_file(InodeId inode_id) {
  const auto is_of_file = [&](const DelegatedHandle& handle) {
    return handle.inode_id == inode_id;
  };
  Shard& shard = get_shard(inode_id);
  const MutexLock lock(shard.mutex);
  shard.file_ids.erase(inode_id);
  std::vector<DelegatedHandle> handles;
  std::ranges::copy_if(shard.handles, std::back_inserter(handles), is_of_file);
  std::erase_if(shard.handles, is_of_file);
  return handles;
}

std::optional<InodeId> OpenDelegations::find_file(uint64_t file_handle) {
  for (Shard& shard : shards_) {
    const MutexLock lock(shard.mutex);
    const auto handle =
        std::ranges::find(shard.handles, file_handle, &DelegatedHandle::file_handle);
    if (handle != shard.handles.end()) {
      return handle->inode_id;
    }
  }
  return std::nullopt;
}

std::vector<InodeId> OpenDelegations::list_files() {
  std::vector<InodeId> file_ids;
  for (Shard& shard : shards_) {
    const MutexLock lock(shard.mutex);
    file_ids.insert(file_ids.end(), shard.file_ids.begin(), shard.file_ids.end());
  }
  return file_ids;
}

}  // namespace epochfs::fuse
