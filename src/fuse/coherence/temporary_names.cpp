// Temporary names, to which the daemon moves the dentry of a directory; see watched_paths.cpp. It
// answers their lookups only for its own threads.

#include <fmt/core.h>

#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {
namespace {

constexpr std::string_view kTemporaryNamePrefix = ".epochfs-refresh-\n";

}  // namespace

bool is_temporary_name(std::string_view name) { return name.starts_with(kTemporaryNamePrefix); }

std::string WatchUpdater::add_temporary_name(InodeId inode_id) {
  std::string name = fmt::format("{}{}", kTemporaryNamePrefix, requests_.allocate_sequence());
  absl::erase_if(temporary_names_,
                 [this](const auto& entry) { return inodes_.find_inode(entry.second) == nullptr; });
  temporary_names_[name] = inode_id;
  return name;
}

std::optional<InodeId> WatchUpdater::look_up_temporary_name(const Request& request,
                                                            std::string_view name) {
  if (!is_temporary_name(name) || !requests_.is_own_request(request)) {
    return std::nullopt;
  }
  const auto entry = temporary_names_.find(std::string(name));
  if (entry == temporary_names_.end() || inodes_.find_inode(entry->second) == nullptr) {
    return 0;
  }
  // The kernel then ignores the attributes in the reply, and so truncates no page.
  inodes_.add_lookup(entry->second, /*is_directory=*/false).last_thread_id = 0;
  inodes_.mark_parent_unknown(entry->second);
  kernel_.invalidate_inode(entry->second);
  return entry->second;
}

}  // namespace epochfs::fuse
