// Renames on this mount of a directory that has mounts beneath it.
//
// A revalidation holds no lock, so the kernel can move its dentry before the LOOKUP arrives. The
// answer for the old name would then detach those mounts; see mount_points.cpp. So the rename is
// answered behind a fence, once each revalidation that has started earlier has arrived.

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {

// A name with a timeout is not revalidated, so it needs no scan of the mount tables.
Result<void> NameCoherence::prepare_mount_move(Request& request, InodeId parent_id,
                                               std::string_view name) {
  const InodeId directory_id = inodes_.get_dentry_child(parent_id, name);
  if (directory_id == 0 || !inodes_.find_inode(directory_id)->is_directory ||
      (inodes_.find_child(parent_id, name) && !mount_path_ids_.contains(directory_id))) {
    return {};
  }
  MountMove& move = mount_moves_[request.arrival_sequence];
  if (!move.has_mounts && std::ranges::count(move.scanned_ids, directory_id) == 0) {
    move.scanned_ids.push_back(directory_id);
    request.revalidation = Revalidation{directory_id};
    return find_mounts(request, name);
  }
  move.has_mounts |= mount_path_ids_.contains(directory_id);
  return {};
}

bool NameCoherence::is_mount_move(const Request& request) const {
  const auto move = mount_moves_.find(request.arrival_sequence);
  return move != mount_moves_.end() && move->second.has_mounts;
}

Result<void> NameCoherence::fence_mount_move(Request& request,
                                             const std::vector<InodeId>& parent_ids) {
  if (!is_mount_move(request) || !mount_moves_.at(request.arrival_sequence).fenced_ids.empty()) {
    return {};
  }
  PROBE("fuse.rename_follows_revalidations");
  mount_moves_.at(request.arrival_sequence).fenced_ids = parent_ids;
  for (const InodeId parent_id : parent_ids) {
    raise_move_fence(parent_id);
  }
  kernel_.invalidate_pages(parent_ids.front(), {}, /*may_be_dirty=*/true, {kAllThreads},
                           requests_.make_resume_task(request));
  return tl::unexpected(Error{kPostponed});
}

// The dentry moves only when the thread of the rename runs.
void NameCoherence::finish_mount_move(const Request& request) {
  auto move = mount_moves_.extract(request.arrival_sequence);
  if (!move || move.mapped().fenced_ids.empty()) {
    return;
  }
  post_task([this, thread_id = request.thread_id, fenced_ids = move.mapped().fenced_ids] {
    replies_.invalidate_inodes({}, {thread_id}, [this, fenced_ids](const std::vector<InodeId>&) {
      for (const InodeId parent_id : fenced_ids) {
        lower_move_fence(parent_id);
      }
    });
  });
}

}  // namespace epochfs::fuse
