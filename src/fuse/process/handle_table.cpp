#include "fuse/process/handle_table.h"

#include <fcntl.h>

#include <algorithm>
#include <numeric>

namespace epochfs::fuse {

FileUse get_file_use(int open_flags) {
  constexpr int kExecuteFlag = 040;  // The kernel's FMODE_EXEC, in the open of an execve.
  if ((open_flags & kExecuteFlag) != 0) {
    return FileUse::kExecute;
  }
  return (open_flags & O_ACCMODE) == O_RDONLY ? FileUse::kRead : FileUse::kWrite;
}

void HandleTable::add_handle(uint64_t file_handle, const FileHandle& handle) {
  handles_.emplace(file_handle, handle);
  adjust_counts(handle, 1);
}

std::optional<FileHandle> HandleTable::remove_handle(uint64_t file_handle) {
  const auto node = handles_.extract(file_handle);
  if (!node) {
    return std::nullopt;
  }
  adjust_counts(node.mapped(), -1);
  return node.mapped();
}

void HandleTable::add_lock_owner(uint64_t file_handle, uint64_t owner_id) {
  if (const auto element = handles_.find(file_handle);
      element != handles_.end() &&
      std::ranges::count(element->second.lock_owner_ids, owner_id) == 0) {
    element->second.lock_owner_ids.push_back(owner_id);
  }
}

void HandleTable::remove_lock_owner(uint64_t file_handle, uint64_t owner_id) {
  if (const auto element = handles_.find(file_handle); element != handles_.end()) {
    std::erase(element->second.lock_owner_ids, owner_id);
  }
}

const FileHandle* HandleTable::find_handle(uint64_t file_handle) const {
  const auto element = handles_.find(file_handle);
  return element == handles_.end() ? nullptr : &element->second;
}

bool HandleTable::has_handle(InodeId inode_id, FileUse use) const {
  const auto element = counts_.find(inode_id);
  return element != counts_.end() && element->second.by_use[static_cast<size_t>(use)] != 0;
}

uint32_t HandleTable::count_handles(InodeId inode_id) const {
  const auto element = counts_.find(inode_id);
  return element == counts_.end()
             ? 0
             : std::reduce(element->second.by_use.begin(), element->second.by_use.end());
}

std::vector<uint64_t> HandleTable::list_handles(InodeId inode_id, FileUse use) const {
  std::vector<uint64_t> file_handles;
  if (has_handle(inode_id, use)) {
    for (const auto& [file_handle, handle] : handles_) {
      if (handle.inode_id == inode_id && handle.use == use) {
        file_handles.push_back(file_handle);
      }
    }
  }
  return file_handles;
}

void HandleTable::adjust_counts(const FileHandle& handle, int difference) {
  const auto element = counts_.try_emplace(handle.inode_id).first;
  Counts& counts = element->second;
  counts.by_use[static_cast<size_t>(handle.use)] += difference;
  if (counts == Counts{}) {
    counts_.erase(element);
  }
}

}  // namespace epochfs::fuse
