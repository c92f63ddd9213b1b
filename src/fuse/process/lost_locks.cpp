#include "fuse/process/lost_locks.h"

#include <unistd.h>

#include <algorithm>
#include <vector>

#include "base/probe.h"
#include "fuse/coherence/request.h"
#include "fuse/process/thread_status.h"
#include "system/thread_files.h"

namespace epochfs::fuse {
namespace {

// The event loop needs a few milliseconds for this number of threads and descriptors.
constexpr size_t kInlineEntryBudget = 256;

std::optional<pid_t> find_live_process(pid_t thread_id) {
  const std::optional<ThreadStatus> status =
      has_address_space(thread_id) ? read_thread_status(thread_id) : std::nullopt;
  return status ? std::optional(status->process_id) : std::nullopt;
}

// Nothing but its start time and its cgroup relates a detached process to its creator.
bool may_be_daemon_of_holder(const ProcessOrigin& origin, const FileHandle& handle) {
  return origin.is_detached && origin.process_id != handle.owner_process_id &&
         origin.start_ticks >= handle.open_ticks &&
         (origin.cgroup_hash == handle.locker_cgroup_hash || origin.cgroup_hash == 0 ||
          handle.locker_cgroup_hash == 0);
}

// Requires the results of read_origins.
bool has_orphan_started_after_open(const Ancestry& ancestry, const FileHandle& handle) {
  return std::ranges::any_of(ancestry.origins, [&](const ProcessOrigin& origin) {
    return origin.start_ticks >= handle.open_ticks &&
           std::ranges::count(ancestry.orphans, origin.process_id, &PossibleOrphan::process_id) !=
               0;
  });
}

}  // namespace

void record_lock_origin(HandleTable& handles, uint64_t file_handle, pid_t thread_id) {
  const FileHandle* handle = handles.find_handle(file_handle);
  if (handle == nullptr || handle->owner_process_id != 0) {
    return;
  }
  const std::optional<pid_t> opener_id = find_live_process(handle->opener_thread_id);
  handles.set_lock_origin(file_handle,
                          opener_id ? *opener_id : find_live_process(thread_id).value_or(0),
                          read_cgroup_hash(thread_id));
}

Result<void> LostLockCheck::check_threads(const client::Client& client, const HandleTable& handles,
                                          std::span<const pid_t> thread_ids, bool may_postpone) {
  may_postpone_ = may_postpone;
  unread_thread_id_.reset();
  std::map<InodeId, uint32_t> lost_handle_counts;
  for (const uint64_t file_handle : client.get_lost_lock_handles()) {
    const FileHandle* handle = handles.find_handle(file_handle);
    if (handle == nullptr) {
      continue;
    }
    ++lost_handle_counts[handle->inode_id];
    if (known_handles_.insert(file_handle).second) {
      required_scan_.descriptors.try_emplace(handle->inode_id);
      scanned_descriptors_.clear();  // They may precede the open of this handle.
    }
  }
  std::map<InodeId, OpenerIds> other_opener_ids;
  for (const auto& [inode_id, lost_count] : lost_handle_counts) {
    if (lost_count != handles.count_handles(inode_id)) {
      other_opener_ids[inode_id] = list_other_openers(client, handles, inode_id);
    }
  }
  for (const pid_t thread_id : thread_ids) {
    Caller& caller = callers_[thread_id];
    if (caller.ancestry.process_ids.empty()) {
      caller = {.ancestry = read_ancestry(thread_id)};
    }
    for (const uint64_t file_handle : client.get_lost_lock_handles()) {
      const FileHandle* handle = handles.find_handle(file_handle);
      if (handle == nullptr || passed_checks_.contains({thread_id, file_handle})) {
        continue;
      }
      if (may_postpone && !caller.has_read_origins && !caller.ancestry.origins.empty()) {
        unread_thread_id_ = thread_id;
        return tl::unexpected(Error{kPostponed});
      }
      ASSIGN_OR_RETURN(
          const bool is_holder,
          may_rely_on_handle(caller, file_handle, *handle, other_opener_ids[handle->inode_id]));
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

bool LostLockCheck::has_passed(const client::Client& client, const HandleTable& handles,
                               std::span<const pid_t> thread_ids) const {
  return std::ranges::all_of(client.get_lost_lock_handles(), [&](uint64_t file_handle) {
    return handles.find_handle(file_handle) == nullptr ||
           std::ranges::all_of(thread_ids, [&](pid_t thread_id) {
             return passed_checks_.contains({thread_id, file_handle});
           });
  });
}

std::optional<std::vector<ProcessOrigin>> LostLockCheck::get_unread_origins() const {
  return unread_thread_id_ ? std::optional(callers_.at(*unread_thread_id_).ancestry.origins)
                           : std::nullopt;
}

void LostLockCheck::record_origins(std::vector<ProcessOrigin> origins) {
  const pid_t thread_id = std::exchange(unread_thread_id_, std::nullopt).value();
  Caller& caller = callers_.at(thread_id);
  // An unknown origin matches each handle. If its process has exited, the new ancestry decides.
  for (const ProcessOrigin& origin : origins) {
    if (origin.start_ticks != UINT64_MAX) {
      continue;
    }
    if (Ancestry current = read_ancestry(thread_id);
        std::ranges::count(current.process_ids, origin.process_id) == 0) {
      caller = {.ancestry = std::move(current)};
      return;
    }
  }
  caller.ancestry.origins = std::move(origins);
  caller.has_read_origins = true;
}

HandleCandidates* LostLockCheck::find_unprobed_candidates() {
  for (auto& [key, candidates] : candidates_) {
    if (has_failed_ && !candidates.is_probed && candidates.has_candidate()) {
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

Result<LostLockCheck::Descriptors> LostLockCheck::get_descriptors(const Ancestor& process,
                                                                  InodeId inode_id) {
  if (!scanned_descriptors_.contains({process.process_id, inode_id})) {
    required_scan_.process_id = process.process_id;
    // An orphan can have any number of possible ancestors.
    const size_t entry_budget = process.orphan_id == 0 ? kInlineEntryBudget : 0;
    if (!scan_descriptors(required_scan_, may_postpone_ ? entry_budget : SIZE_MAX)) {
      return tl::unexpected(Error{kPostponed});
    }
    record_scan(required_scan_);
  }
  return scanned_descriptors_.at({process.process_id, inode_id});
}

std::optional<pid_t> LostLockCheck::get_opener_id(const FileHandle& handle) {
  const pid_t owner_id = handle.owner_process_id;
  const auto [element, is_new] = opener_ids_.try_emplace({handle.opener_thread_id, owner_id});
  if (is_new && owner_id == 0) {
    element->second = find_live_process(handle.opener_thread_id);
  } else if (is_new && has_live_thread(owner_id)) {
    element->second = owner_id;
  }
  return element->second;
}

LostLockCheck::OpenerIds LostLockCheck::list_other_openers(const client::Client& client,
                                                           const HandleTable& handles,
                                                           InodeId inode_id) {
  OpenerIds opener_ids;
  for (const FileUse use : {FileUse::kRead, FileUse::kWrite, FileUse::kExecute}) {
    for (const uint64_t file_handle : handles.list_handles(inode_id, use)) {
      if (!client.has_lost_lock(file_handle)) {
        opener_ids.insert(get_opener_id(*handles.find_handle(file_handle)));
      }
    }
  }
  return opener_ids;
}

Result<std::optional<pid_t>> LostLockCheck::find_opener(const FileHandle& handle) {
  const std::optional<pid_t> opener_id = get_opener_id(handle);
  if (!opener_id) {
    return std::nullopt;
  }
  ASSIGN_OR_RETURN(const Descriptors descriptors, get_descriptors({*opener_id}, handle.inode_id));
  return descriptors && descriptors->empty() ? std::nullopt : opener_id;
}

// A process that has inherited the handle is no former ancestor of an orphan that precedes the
// open. So the opener suffices for such an orphan, while it has the file open.
Result<std::span<const LostLockCheck::Ancestor>> LostLockCheck::list_ancestors(
    Caller& caller, const FileHandle& handle) {
  const Ancestry& ancestry = caller.ancestry;
  std::optional<pid_t> opener_id;
  if (!ancestry.orphans.empty() &&
      !(caller.has_read_origins && has_orphan_started_after_open(ancestry, handle))) {
    ASSIGN_OR_RETURN(opener_id, find_opener(handle));
  }
  const auto [element, is_new] = caller.ancestors.try_emplace(opener_id);
  std::vector<Ancestor>& ancestors = element->second;
  if (!is_new) {
    return ancestors;
  }
  for (const pid_t process_id : ancestry.process_ids) {
    ancestors.push_back({process_id});
  }
  for (const PossibleOrphan& orphan : ancestry.orphans) {
    for (const pid_t process_id : opener_id ? std::vector{*opener_id} : system::list_processes()) {
      // The probes of other requests give this process duplicates of the descriptors.
      if (process_id != getpid() && may_be_former_ancestor(process_id, orphan)) {
        ancestors.push_back({process_id, orphan.process_id});
      }
    }
  }
  return ancestors;
}

Result<bool> LostLockCheck::may_rely_on_handle(Caller& caller, uint64_t file_handle,
                                               const FileHandle& handle,
                                               const OpenerIds& other_opener_ids) {
  if (caller.has_read_origins &&
      std::ranges::any_of(caller.ancestry.origins, [&](const ProcessOrigin& origin) {
        return may_be_daemon_of_holder(origin, handle);
      })) {
    return true;
  }
  ASSIGN_OR_RETURN(const std::span<const Ancestor> ancestors, list_ancestors(caller, handle));
  // A mapping does not show its handle. It may have another one if its process or an ancestor has
  // opened that. It still counts if it could keep the lock, and could be inherited from the opener.
  const std::optional<pid_t> opener_id = get_opener_id(handle);
  const bool has_opener_ancestor =
      opener_id && std::ranges::count(ancestors, *opener_id, &Ancestor::process_id) != 0;
  const bool has_other_handle =
      std::ranges::any_of(caller.ancestry.process_ids,
                          [&](pid_t process_id) { return other_opener_ids.contains(process_id); });
  const bool may_keep_lock = handle.may_keep_lock_in_mapping();
  const bool may_inherit_mapping =
      opener_id ? has_opener_ancestor
                : !has_other_handle || (may_keep_lock && caller.has_read_origins &&
                                        has_orphan_started_after_open(caller.ancestry, handle));
  for (const Ancestor& ancestor : ancestors) {
    const pid_t process_id = ancestor.process_id;
    ASSIGN_OR_RETURN(Descriptors scanned, get_descriptors(ancestor, handle.inode_id));
    const auto mapped = mapped_inode_ids_.find(process_id);
    const HandleCandidates unprobed{
        .process_id = process_id,
        .file = {required_scan_.device_number, handle.inode_id},
        .file_handle = file_handle,
        .descriptors = std::move(scanned),
        // Only a probe may read the mappings.
        .may_have_mapping =
            may_postpone_ && may_inherit_mapping &&
            (mapped == mapped_inode_ids_.end() || mapped->second.contains(handle.inode_id)),
        .has_other_handle =
            !may_keep_lock &&
            (process_id == opener_id ? other_opener_ids.contains(opener_id) : has_other_handle),
        .orphan_id = ancestor.orphan_id,
        .is_caller = process_id == ancestors.front().process_id};
    const HandleCandidates& candidates =
        candidates_.try_emplace({process_id, ancestor.orphan_id, file_handle}, unprobed)
            .first->second;
    if (candidates.has_candidate()) {
      return true;
    }
    if (candidates.mapped_inode_ids) {
      mapped_inode_ids_.try_emplace(process_id, *candidates.mapped_inode_ids);
    }
    if (candidates.descriptors) {
      continue;
    }
    // A process that may not be inspected counts if it is the opener, or the caller if none is
    // left.
    ASSIGN_OR_RETURN(const std::optional<pid_t> owner_id, find_opener(handle));
    if (process_id == owner_id.value_or(ancestors.front().process_id)) {
      return true;
    }
  }
  return false;
}

}  // namespace epochfs::fuse
