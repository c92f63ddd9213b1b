// Renames on this mount.
//
// A revalidation holds no lock, so the kernel can move its dentry before the LOOKUP arrives. The
// answer for the old name would then unhash that dentry, and detach the mounts beneath it; see
// mount_points.cpp. So such a LOOKUP still finds the object, unless its name has been reused.
// With mounts, the rename is answered behind a fence, once each earlier revalidation has arrived.

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"
#include "fuse/process/path_calls.h"
#include "fuse/transport/thread_state.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kFormerNameTimeout = std::chrono::seconds(10);

}  // namespace

// Must precede InodeTable::move_name. A name with a timeout is not revalidated.
void NameCoherence::record_former_name(InodeId parent_id, std::string_view name) {
  const InodeId child_id = inodes_.get_dentry_child(parent_id, name);
  if (child_id == 0) {
    return;
  }
  // The kernel itself ends the timeout of a directory's name at a chmod.
  const bool may_lack_timeout =
      inodes_.may_have_closed_path(parent_id) ||
      (inodes_.find_inode(child_id)->is_directory &&
       (!inodes_.find_child(parent_id, name) ||
        !inodes_.get_recalled_ancestors().list_former_states(child_id).empty()));
  if (!may_lack_timeout) {
    return;
  }
  if (const TimePoint now = runtime_.get_time(); now >= former_name_sweep_time_) {
    former_name_sweep_time_ = now + kFormerNameTimeout;
    former_names_[1] = std::exchange(former_names_[0], {});
  }
  former_names_[0][Key{parent_id, get_entry_position(name)}] = child_id;
}

// The walk has found that dentry before the rename returned. If the dentry has another inode, the
// kernel discards the reply and sends a new LOOKUP.
Result<std::optional<EntryReply>> NameCoherence::revalidate_former_name(
    Request& request, client::Operation& operation, InodeId parent_id, std::string_view name) {
  if ((former_names_[0].empty() && former_names_[1].empty()) ||
      runtime_.get_time() > former_name_sweep_time_ + kFormerNameTimeout) {
    former_names_ = {};
    return std::nullopt;
  }
  const Key key{parent_id, get_entry_position(name)};
  if (inodes_.get_dentry_child(parent_id, name) != 0) {
    former_names_[0].erase(key);
    former_names_[1].erase(key);
  }
  const auto& names = former_names_[former_names_[0].contains(key) ? 0 : 1];
  const auto entry = names.find(key);
  if (entry == names.end() || inodes_.find_inode(entry->second) == nullptr) {
    return std::nullopt;
  }
  const InodeId inode_id = entry->second;
  // The size of a file must be leased, and must be that which the kernel has.
  if (!inodes_.find_inode(inode_id)->is_directory) {
    const std::optional<client::InodeView> file = operation.peek_attributes(inode_id);
    if (!file || attributes_.would_resize(*file)) {
      return std::nullopt;
    }
  }
  RETURN_IF_ERROR(requests_.read_system_call(request));  // The thread is then asleep.
  if (!is_revalidation_stack(read_kernel_stack(request.thread_id))) {
    return std::nullopt;
  }
  const Result<client::InodeView> view = operation.get_access_attributes(inode_id);
  if (!view && view.error().code == client::kWouldBlock) {
    return tl::unexpected(view.error());
  }
  if (!view || view->access->parent_ids().empty()) {
    return std::nullopt;
  }
  record_lookup(*view);
  replies_.invalidate_attributes(inode_id);
  return EntryReply{.child = *view, .has_former_name = true};
}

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
