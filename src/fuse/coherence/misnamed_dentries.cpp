// Directories whose dentry an update cannot move to the right name, because the credential may not
// list or search their new parent. getcwd would show a temporary name or the old one. It fails with
// ENOENT instead while the dentry of the working directory is unhashed, and ".." still follows it.

#include <algorithm>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {

Result<std::vector<AccessUpdate::MisnamedDentry>> WatchUpdater::list_misnamed_dentries(
    const AccessUpdate& update, client::Operation& operation) {
  std::vector<AccessUpdate::MisnamedDentry> dentries = update.displacements;
  std::erase_if(dentries, [this](const AccessUpdate::MisnamedDentry& dentry) {
    return !inodes_.has_other_parent(dentry.directory_id, dentry.parent_id) ||
           inodes_.list_parent_ids(dentry.directory_id).front() != dentry.parent_id;
  });
  for (const auto& [ids, name] : update.temporary_names) {
    if (inodes_.has_alias(ids.second, ids.first, name)) {
      dentries.push_back({ids.second, ids.first, name});
    }
  }
  if (const auto path = update.has_no_path ? inodes_.find_path(update.inode_id) : std::nullopt) {
    const InodeId parent_id = inodes_.list_parent_ids(update.inode_id).front();
    std::string name = path->substr(path->rfind('/') + 1);
    const Result<client::InodeView> child = operation.look_up_entry(parent_id, name);
    if (!child && child.error().code == client::kWouldBlock) {
      return tl::unexpected(child.error());
    }
    if (child ? child->inode_id != update.inode_id
              : child.error().code == std::errc::no_such_file_or_directory) {
      dentries.push_back({update.inode_id, parent_id, std::move(name)});
    }
  }
  return dentries;
}

Result<void> WatchUpdater::unhash_misnamed_dentries(AccessUpdate& update,
                                                    client::Operation& operation) {
  if (!update.remaining_dentries) {
    ASSIGN_OR_RETURN(update.remaining_dentries, list_misnamed_dentries(update, operation));
  }
  for (auto& dentries = *update.remaining_dentries; !dentries.empty(); dentries.pop_back()) {
    if (!update.revalidation) {
      update.revalidation = Revalidation{dentries.back().directory_id};
      return names_.find_mounts(update, dentries.back().name);
    }
    if (std::exchange(update.revalidation, std::nullopt).value().has_mounts == true) {
      continue;
    }
    const AccessUpdate::MisnamedDentry dentry = std::move(dentries.back());
    dentries.pop_back();
    // The walk to a descendant has hashed only the dentries on its path.
    const std::vector<InodeId> path_ids = inodes_.list_path_ids(update.inode_id);
    const auto top = std::ranges::find(path_ids, dentry.directory_id);
    absl::btree_set<InodeId> directory_ids =
        top == path_ids.begin() || top == path_ids.end()
            ? inodes_.list_subtree_directories(dentry.directory_id)
            : absl::btree_set<InodeId>(path_ids.begin(), top);
    directory_ids.erase(dentry.directory_id);
    NamesByDirectory names = inodes_.list_aliases(directory_ids);
    if (is_temporary_name(dentry.name)) {
      names[dentry.parent_id].push_back(dentry.name);
    } else {
      update.departed_path = inodes_.find_path(dentry.directory_id);  // The name may be in use.
    }
    PROBE("fuse.misnamed_dentry_unhashed");
    drop_names(
        std::move(names), [this](InodeId id) { return kernel_.get_node_id(id); },
        start_walk(update));
    return tl::unexpected(Error{kPostponed});
  }
  return {};
}

void WatchUpdater::drop_names(NamesByDirectory names,
                              absl::FunctionRef<uint64_t(InodeId)> get_node_id,
                              const Task& on_done) {
  const auto pending_count = std::make_shared<size_t>(names.size() + 1);
  const Task finish_step = [pending_count, on_done] {
    if (--*pending_count == 0) {
      on_done();
    }
  };
  for (auto& [parent_id, child_names] : names) {
    kernel_.drop_names(get_node_id(parent_id), std::move(child_names), finish_step);
  }
  post_task(finish_step);
}

}  // namespace epochfs::fuse
