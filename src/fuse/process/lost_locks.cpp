#include "fuse/process/lost_locks.h"

#include <algorithm>
#include <vector>

#include "base/probe.h"
#include "fuse/coherence/request.h"
#include "fuse/process/thread_status.h"

namespace epochfs::fuse {
namespace {

// The event loop needs a few milliseconds for this number of threads and descriptors.
constexpr size_t kInlineEntryBudget = 256;

}  // namespace

Result<void> LostLockCheck::check_threads(const client::Client& client, const HandleTable& handles,
                                          std::span<const pid_t> thread_ids, bool may_postpone) {
  may_postpone_ = may_postpone;
  for (const uint64_t file_handle : client.get_lost_lock_handles()) {
    if (const FileHandle* handle = handles.find_handle(file_handle);
        handle != nullptr && known_handles_.insert(file_handle).second) {
      required_scan_.descriptors.try_emplace(handle->inode_id);
      scanned_descriptors_.clear();  // They may precede the open of this handle.
    }
  }
  for (const pid_t thread_id : thread_ids) {
    const std::vector<pid_t> process_ids = list_process_and_ancestors(thread_id);
    for (const uint64_t file_handle : client.get_lost_lock_handles()) {
      const FileHandle* handle = handles.find_handle(file_handle);
      if (handle == nullptr || passed_checks_.contains({thread_id, file_handle})) {
        continue;
      }
      ASSIGN_OR_RETURN(const bool is_holder, may_rely_on_handle(process_ids, file_handle, *handle));
      if (is_holder) {
        PROBE("fuse.mutation_after_lost_lock");
        has_failed_ = true;
        return client.check_handle_locks(file_handle);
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

void LostLockCheck::record_scan(const DescriptorScan& scan) {
  for (const auto& [inode_id, descriptors] : scan.descriptors) {
    scanned_descriptors_.try_emplace({scan.process_id, inode_id}, descriptors);
  }
}

Result<LostLockCheck::Descriptors> LostLockCheck::get_descriptors(pid_t process_id,
                                                                  InodeId inode_id) {
  if (!scanned_descriptors_.contains({process_id, inode_id})) {
    required_scan_.process_id = process_id;
    if (!scan_descriptors(required_scan_, may_postpone_ ? kInlineEntryBudget : SIZE_MAX)) {
      return tl::unexpected(Error{kPostponed});
    }
    record_scan(required_scan_);
  }
  return scanned_descriptors_.at({process_id, inode_id});
}

Result<std::optional<pid_t>> LostLockCheck::find_opener(const FileHandle& handle) {
  const std::optional<ThreadStatus> opener = read_thread_status(handle.opener_thread_id);
  if (!opener) {
    return std::nullopt;
  }
  ASSIGN_OR_RETURN(const Descriptors descriptors,
                   get_descriptors(opener->process_id, handle.inode_id));
  return descriptors && descriptors->empty() ? std::nullopt : std::optional(opener->process_id);
}

Result<bool> LostLockCheck::may_rely_on_handle(const std::vector<pid_t>& process_ids,
                                               uint64_t file_handle, const FileHandle& handle) {
  for (const pid_t process_id : process_ids) {
    ASSIGN_OR_RETURN(Descriptors scanned, get_descriptors(process_id, handle.inode_id));
    const HandleCandidates unprobed{process_id,
                                    {required_scan_.device_number, handle.inode_id},
                                    file_handle,
                                    std::move(scanned)};
    const auto candidates = candidates_.try_emplace({process_id, file_handle}, unprobed).first;
    if (const Descriptors& descriptors = candidates->second.descriptors) {
      if (!descriptors->empty()) {
        return true;
      }
      continue;
    }
    // A process that may not be inspected counts if it is the opener, or the caller if none is
    // left.
    ASSIGN_OR_RETURN(const std::optional<pid_t> opener_id, find_opener(handle));
    if (process_id == opener_id.value_or(process_ids.front())) {
      return true;
    }
  }
  return false;
}

}  // namespace epochfs::fuse
