#include "fuse/process/lost_locks.h"

#include <linux/kcmp.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

#include "base/probe.h"
#include "fuse/process/thread_status.h"

namespace epochfs::fuse {
namespace {

// Returns the process of the thread and its ancestors, or nothing if it cannot be inspected.
std::vector<pid_t> list_process_and_ancestors(pid_t thread_id) {
  std::vector<pid_t> process_ids;
  for (auto status = read_thread_status(thread_id); status;
       status = read_thread_status(status->parent_process_id)) {
    process_ids.push_back(status->process_id);
  }
  return process_ids;
}

// Whether both processes have the same open file description among these descriptors. True if the
// kernel cannot compare them.
bool has_shared_descriptor(pid_t process_id, const std::vector<int>& descriptors, pid_t other_id,
                           const std::vector<int>& other_descriptors) {
  for (const int descriptor : descriptors) {
    for (const int other_descriptor : other_descriptors) {
      if (syscall(SYS_kcmp, process_id, other_id, KCMP_FILE, descriptor, other_descriptor) <= 0) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace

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
                                                                      InodeId inode_id) {
  const auto [element, is_new] = candidates_.try_emplace({process_id, file_handle});
  if (is_new) {
    const MountedFile file{device_number_, inode_id};
    element->second = {process_id, file, file_handle, list_descriptors(process_id, file)};
  }
  return element->second.descriptors;
}

// Without a probe, the opener of the handle tells which descriptors of its file may have it.
bool LostLockCheck::may_rely_on_handle(const std::vector<pid_t>& process_ids, uint64_t file_handle,
                                       const FileHandle& handle) {
  if (process_ids.empty()) {
    return handle.opener_thread_id == 0;  // No process descends from one of an inner namespace.
  }
  if (std::ranges::any_of(process_ids, [&](pid_t process_id) {
        const auto element = candidates_.find({process_id, file_handle});
        return element != candidates_.end() && element->second.has_handle;
      })) {
    return true;
  }
  const auto may_have_handle = [&](pid_t process_id, bool is_assumed) {
    const auto& descriptors = get_descriptors(process_id, file_handle, handle.inode_id);
    return descriptors ? !descriptors->empty() : is_assumed;
  };
  const std::optional<ThreadStatus> opener = read_thread_status(handle.opener_thread_id);
  if (!opener || !may_have_handle(opener->process_id, /*is_assumed=*/true)) {
    return std::ranges::any_of(process_ids, [&](pid_t process_id) {
      return may_have_handle(process_id, /*is_assumed=*/process_id == process_ids.front());
    });
  }
  const pid_t opener_id = opener->process_id;
  const auto list_known = [&](pid_t process_id) {
    return get_descriptors(process_id, file_handle, handle.inode_id).value_or(std::vector<int>());
  };
  // A descendant whose parent has exited still has the inherited descriptor.
  return std::ranges::count(process_ids, opener_id) != 0 ||
         std::ranges::any_of(process_ids, [&](pid_t process_id) {
           return has_shared_descriptor(process_id, list_known(process_id), opener_id,
                                        list_known(opener_id)) &&
                  std::ranges::count(list_process_and_ancestors(opener_id), process_id) == 0;
         });
}

}  // namespace epochfs::fuse
