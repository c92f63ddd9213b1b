#include "fuse/process/lost_locks.h"

#include <algorithm>
#include <vector>

#include "base/probe.h"
#include "fuse/process/thread_status.h"

namespace epochfs::fuse {

Result<void> LostLockCheck::check_threads(const client::Client& client, const HandleTable& handles,
                                          std::span<const pid_t> thread_ids) {
  for (const pid_t thread_id : thread_ids) {
    const std::vector<pid_t> process_ids = list_process_and_ancestors(thread_id);
    for (const uint64_t file_handle : client.get_lost_lock_handles()) {
      const FileHandle* handle = handles.find_handle(file_handle);
      if (handle != nullptr && !passed_checks_.contains({thread_id, file_handle}) &&
          may_rely_on_handle(process_ids, file_handle, *handle)) {
        PROBE("fuse.mutation_after_lost_lock");
        has_failed_ = true;
        return make_error(std::errc::io_error, "thread_id={} has lost its lock on inode_id={}",
                          thread_id, handle->inode_id);
      }
      passed_checks_.emplace(thread_id, file_handle);
    }
  }
  return {};
}

HandleCandidates* LostLockCheck::find_unprobed_candidates() {
  for (auto& [key, candidates] : candidates_) {
    if (has_failed_ && !candidates.is_probed && candidates.descriptors &&
        !candidates.descriptors->empty()) {
      return &candidates;
    }
  }
  return nullptr;
}

const std::optional<std::vector<int>>& LostLockCheck::get_descriptors(pid_t process_id,
                                                                      uint64_t file_handle,
                                                                      const FileHandle& handle) {
  const auto [element, is_new] = candidates_.try_emplace({process_id, file_handle});
  if (is_new) {
    const MountedFile file{device_number_, handle.inode_id};
    element->second = {process_id, file, file_handle, list_descriptors(process_id, file)};
  }
  return element->second.descriptors;
}

bool LostLockCheck::may_rely_on_handle(const std::vector<pid_t>& process_ids, uint64_t file_handle,
                                       const FileHandle& handle) {
  if (process_ids.empty()) {
    return handle.opener_thread_id == 0;  // No process descends from one of an inner namespace.
  }
  return std::ranges::any_of(process_ids, [&](pid_t process_id) {
    if (const auto& descriptors = get_descriptors(process_id, file_handle, handle)) {
      return !descriptors->empty();
    }
    // A process that may not be inspected counts if it is the opener, or the caller if none is
    // left.
    return process_id == find_opener(handle.opener_thread_id, {device_number_, handle.inode_id})
                             .value_or(process_ids.front());
  });
}

}  // namespace epochfs::fuse
