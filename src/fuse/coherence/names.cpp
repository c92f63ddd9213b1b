// Entry replies and their timeouts, and fences.
//
// The expiry of a name waits for the lock of its directory, whose holder may wait for a lease. But
// the kernel checks the attributes of a directory before each lookup in it, and invalidating those
// takes no lock. So while every reply gives them no timeout, each use of the directory sends a
// GETATTR, and postponing that GETATTR postpones the use. The directory is then fenced.

#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <chrono>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"
#include "fuse/process/thread_status.h"

namespace epochfs::fuse {
namespace {

constexpr std::string_view kUnreadRegisters = "unread";  // Matches no call in claim_restart.
// The names of a directory are not cached for this long after a fence, which avoids the next one.
constexpr Duration kContentionDuration = std::chrono::seconds(10);
// Covers the rounding of the kernel's timeouts.
constexpr Duration kFenceMargin = std::chrono::seconds(1);
// Threads that have exited leave their restarted call behind.
constexpr size_t kCallsPerSweep = 1024;

}  // namespace

Result<EntryReply> NameCoherence::look_up_entry(Request& request, client::Operation& operation,
                                                InodeId parent_id, std::string_view name) {
  const InodeId directory_id = resolve_placeholder(parent_id);
  const InodeId old_directory_id = start_revalidation(request, parent_id, name);
  operation.set_status_lease_optional(true);
  ASSIGN_OR_RETURN(const std::optional<EntryReply> former_reply,
                   revalidate_former_name(request, operation, parent_id, name));
  if (former_reply) {
    return *former_reply;
  }
  Result<client::InodeView> child = operation.look_up_entry(directory_id, name);
  if (child && !child->is_status_leased && attributes_.is_size_in_use(child->inode_id)) {
    operation.set_status_lease_optional(false);
    child = operation.look_up_entry(directory_id, name);
  }
  if (!child && child.error().code != std::errc::no_such_file_or_directory) {
    return tl::unexpected(std::move(child.error()));
  }
  if (old_directory_id != 0 && (!child || child->inode_id != old_directory_id)) {
    ASSIGN_OR_RETURN(const std::optional<EntryReply> reply,
                     keep_mounts(request, operation, parent_id, name));
    if (reply) {
      return *reply;
    }
  }
  // The directory has regained the name, but its dentry has left it. A revalidation moves no
  // dentry, so it must neither record the name nor give that dentry a timeout.
  if (child && child->inode_id == old_directory_id &&
      inodes_.find_inode(old_directory_id) != nullptr &&
      !inodes_.has_alias(old_directory_id, parent_id, name)) {
    ASSIGN_OR_RETURN(const bool is_revalidation, revalidates_directory(request, old_directory_id));
    if (is_revalidation) {
      record_lookup(*child);
      replies_.invalidate_attributes(old_directory_id);
      return EntryReply{.child = *child};
    }
  }
  // Another client has moved the root of this mount into a directory that was below it.
  if (child && child->inode_id == root_id_) {
    return make_error(std::errc{ELOOP}, "name={:?} is the root of the mount", name);
  }
  if (child) {
    RETURN_IF_ERROR(replies_.follow_threads(
        request, replies_.find_unlinking_threads(request, child->inode_id)));
    RETURN_IF_ERROR(replies_.follow_directory_changes(request, child->inode_id));
  }
  if (readable_placeholders_.contains(parent_id)) {
    return child ? make_placeholder(*child, /*is_readable=*/true) : EntryReply();
  }
  for (const RecalledNames::iterator recalled : find_recalled_names(parent_id, name)) {
    recalled->second.updated_thread_ids.insert(request.thread_id);
  }
  if (!child) {
    return make_entry(request, parent_id, name, std::nullopt);
  }
  RETURN_IF_ERROR(attributes_.confirm_size(request, operation, child->inode_id));
  RETURN_IF_ERROR(attributes_.confirm_found_owner(request, *child));
  ASSIGN_OR_RETURN(const bool is_ambiguous,
                   needs_placeholder(request, operation, parent_id, name, *child));
  if (is_ambiguous) {
    // For any other type, GETATTR is the last request of an open or a chdir, which must restart.
    const proto::FileType type = child->access->type();
    return substitute_entry(parent_id, name, *child,
                            type == proto::FILE_TYPE_REGULAR || type == proto::FILE_TYPE_SYMLINK);
  }
  if (may_move_dentry(child->inode_id, parent_id)) {
    return make_moved_entry(request, parent_id, name, *child);
  }
  ASSIGN_OR_RETURN(const bool is_restarted, is_restarted_change(request, parent_id, name, *child));
  if (is_restarted) {
    EntryReply reply = substitute_entry(parent_id, name, *child, /*is_readable=*/true);
    inodes_.mark_parent_unknown(child->inode_id);
    return reply;
  }
  return make_entry(request, parent_id, name, *child);
}

// The kernel restarts a call only once, so a second ESTALE would reach the application. Records
// that restart, and returns whether it was still unused.
bool NameCoherence::claim_restart(Request& request, const std::string& registers) {
  if (!restarted_calls_.contains(request.thread_id) &&
      (restarted_calls_.size() + 1) % kCallsPerSweep == 0) {
    // Reading the system call of a thread in execve would wait for the reply to its FLUSH.
    absl::erase_if(restarted_calls_,
                   [](const auto& call) { return !read_thread_status(call.first); });
  }
  const auto [entry, is_new] = restarted_calls_.try_emplace(request.thread_id);
  request.has_claimed_restart = true;
  return std::exchange(entry->second, registers) != registers || is_new;
}

void NameCoherence::record_removed_directory_search(pid_t thread_id, InodeId directory_id) {
  if (searched_removed_ids_.insert_or_assign(thread_id, directory_id).second &&
      searched_removed_ids_.size() % kCallsPerSweep == 0) {
    absl::erase_if(searched_removed_ids_,
                   [](const auto& search) { return !read_thread_status(search.first); });
  }
}

bool NameCoherence::has_searched_removed_directory(pid_t thread_id, InodeId directory_id) const {
  const auto search = searched_removed_ids_.find(thread_id);
  return search != searched_removed_ids_.end() && search->second == directory_id;
}

KernelInode& NameCoherence::record_lookup(const client::InodeView& view) {
  KernelInode& inode =
      inodes_.add_lookup(view.inode_id, view.access->type() == proto::FILE_TYPE_DIRECTORY);
  if (inode.lookup_count == 1) {
    client_->add_reference(view.inode_id);
    watches_.record_type(view.inode_id, view.access->type());
  }
  attributes_.record_attributes(inode, view);
  return inode;
}

// The kernel can ignore the attributes in a reply. While it stores those of another one, it counts
// the former mode as valid again, so a walk can pass the directory without a GETATTR.
bool NameCoherence::may_use_lost_search_permission(InodeId directory_id) {
  const KernelInode* inode = inodes_.find_inode(directory_id);
  return inode != nullptr && inode->is_directory && !inode->are_permissions_confirmed &&
         (inode->lost_access_mask & X_OK) != 0;
}

// The attributes get no timeout, because an invalidation misses an inode until it is instantiated.
Result<EntryReply> NameCoherence::look_up_inode(Request& request, client::Operation& operation,
                                                InodeId inode_id) {
  if (kernel_.is_own_thread(request.thread_id)) {
    return make_error(std::errc{ESTALE}, "inode_id={} needs no refresh", inode_id);
  }
  ASSIGN_OR_RETURN(const client::InodeView view, operation.get_access_attributes(inode_id));
  if (view.access->parent_ids().empty() && inode_id != kRootInodeId) {
    return make_error(std::errc{ESTALE}, "inode_id={} was removed", inode_id);
  }
  RETURN_IF_ERROR(attributes_.confirm_size(request, operation, inode_id));
  const bool drops_pages = would_drop_pages(record_lookup(view), view);
  replies_.record_reply(request, 0, inode_id, drops_pages);
  return EntryReply{
      .child = view,
      .attribute_timeout = attributes_.choose_attribute_timeout(request, view, Duration::zero())};
}

EntryReply NameCoherence::make_entry(const Request& request, InodeId parent_id,
                                     std::string_view name,
                                     const std::optional<client::InodeView>& child) {
  const Duration lease_timeout = recalls_.begin_lease_timeout();
  const auto contention_end_time = contention_end_times_.find(parent_id);
  bool is_cached = lease_timeout > Duration::zero() &&
                   !attributes_.has_uncertain_access(parent_id) &&
                   (contention_end_time == contention_end_times_.end() ||
                    contention_end_time->second <= runtime_.get_time());
  EntryReply reply{.child = child};
  bool has_changed = false;
  if (child) {
    const bool has_closed_ancestor = inodes_.may_have_closed_path(parent_id);
    inodes_.get_recalled_ancestors().record_entry(child->inode_id, has_closed_ancestor);
    is_cached &= !has_closed_ancestor;  // An open with O_PATH sends no GETATTR.
    // The refusal of its last LOOKUP is costly, so later walks are checked at the parent.
    const KernelInode* parent = has_closed_ancestor ? inodes_.find_inode(parent_id) : nullptr;
    if (parent != nullptr && inodes_.get_recalled_ancestors().record_closed_parent(parent_id) &&
        parent->has_attributes) {
      replies_.invalidate_attributes(parent_id);
    }
    KernelInode& inode = record_lookup(*child);
    is_cached &= !may_use_lost_search_permission(child->inode_id);
    // A revalidation sets its timeout without the lock of the directory, so an expiry must wait for
    // the thread. It cannot if the thread may first sleep on a page of the file.
    has_changed = inode.lookup_count != 1 && would_drop_pages(inode, *child);
    // This reply may overtake an earlier one, and then applies its change.
    const bool may_apply_change = has_changed || replies_.has_page_dropping_reply(child->inode_id);
    const bool may_drop_pages =
        inode.open_count != 0 || (may_apply_change && (attributes_.may_be_open(inode) ||
                                                       pages_.may_have_pages(child->inode_id)));
    if (request.kind == RequestKind::kOther && inode.lookup_count != 1 && may_drop_pages) {
      is_cached = false;
    }
    if (is_cached && inode.lookup_count != 1 && !inode.is_directory && may_apply_change) {
      // Further such lookups must not keep an open waiting.
      is_cached = replies_.record_revalidation(child->inode_id);
    }
    if (attributes_.must_withhold_time(request, *child)) {
      reply.kernel_time_ns = inode.reported_time_ns;
    } else {
      reply.attribute_timeout = attributes_.choose_attribute_timeout(
          request, *child, has_closed_ancestor ? Duration::zero() : lease_timeout);
    }
  }
  if (request.kind != RequestKind::kListing) {
    replies_.record_reply(request, parent_id, child ? child->inode_id : 0, has_changed);
  }
  if (request.kind == RequestKind::kMutation) {
    attributes_.record_implicit_change(request, parent_id);
  }
  max_entry_timeout_ = std::max(max_entry_timeout_, lease_timeout);
  if (is_cached) {
    reply.entry_timeout = lease_timeout;
  }
  inodes_.record_name(parent_id, name, child ? child->inode_id : 0, is_cached);
  evict_unused_entries();
  return reply;
}

// The kernel drops an entry whose old dentry it cannot move, and detaches the mounts beneath the
// dentry that an entry replaces. So both are left to a LOOKUP.
std::optional<EntryReply> NameCoherence::make_listed_entry(const Request& request,
                                                           client::Operation& operation,
                                                           InodeId directory_id,
                                                           const client::EntryView& entry) {
  const InodeId old_id = inodes_.get_dentry_child(directory_id, entry.name);
  if (old_id != 0 && old_id != entry.child_id && inodes_.find_inode(old_id)->is_directory) {
    return std::nullopt;
  }
  const std::optional<client::InodeView> child = operation.peek_attributes(entry.child_id);
  if (!child || operation.has_listed_snapshot() || entry.child_id == root_id_ ||
      !replies_.find_unlinking_threads(request, entry.child_id).empty() ||
      inodes_.has_other_parent(entry.child_id, directory_id) || attributes_.would_resize(*child)) {
    return std::nullopt;
  }
  return make_entry(request, directory_id, entry.name, child);
}

void NameCoherence::record_removal(const Request& request, InodeId parent_id,
                                   std::string_view name) {
  attributes_.record_implicit_change(request, parent_id);
  record_replaced_dentry(parent_id, name);
  const InodeId child_id = inodes_.remove_name(parent_id, name);
  replies_.record_unlink(request.thread_id, child_id);
  record_link_change(child_id);
  invalidate_misapplied_inodes(request);
}

void NameCoherence::record_rename(const Request& request, InodeId source_parent_id,
                                  std::string_view source_name, InodeId target_parent_id,
                                  std::string_view target_name, bool is_exchange) {
  record_replaced_dentry(source_parent_id, source_name);
  record_replaced_dentry(target_parent_id, target_name);
  record_former_name(source_parent_id, source_name);
  const auto [source_id, target_id] =
      inodes_.move_name(source_parent_id, source_name, target_parent_id, target_name, is_exchange);
  if (target_id != 0 && !is_exchange) {
    replies_.record_unlink(request.thread_id, target_id);
  }
  attributes_.record_implicit_change(request, source_parent_id);
  attributes_.record_implicit_change(request, target_parent_id);
  for (const InodeId child_id : {source_id, target_id}) {
    attributes_.record_implicit_change(request, child_id);
    record_link_change(child_id);
    // A walk that would leave a moved directory by ".." then sends a GETATTR, which is checked.
    if (source_parent_id != target_parent_id && inodes_.may_have_closed_path(child_id)) {
      replies_.invalidate_attributes(child_id);
    }
  }
  invalidate_misapplied_inodes(request);
  // The kernel moves the dentry that it had before the request, and so would move a stale one out
  // of the reach of its pending expiry.
  const auto expire_moved_name = [&](InodeId old_parent_id, InodeId new_parent_id,
                                     std::string_view new_name) {
    const KernelInode* old_parent = inodes_.find_inode(old_parent_id);
    if ((old_parent != nullptr && recalls_.is_invalidating(*old_parent)) ||
        is_fenced(old_parent_id)) {
      fence_directory(new_parent_id, {std::string(new_name)});
    }
  };
  expire_moved_name(source_parent_id, target_parent_id, target_name);
  if (is_exchange) {
    expire_moved_name(target_parent_id, source_parent_id, source_name);
  }
}

// A GETATTR for a fenced directory may also come from the holder of the lock that the expiry needs.
// So only path walks wait, at most until the stale dentries have timed out.
Result<void> NameCoherence::pass_fence(Request& request, InodeId directory_id) {
  if (!is_fenced(directory_id)) {
    return {};
  }
  const Fences& fences = fences_.at(directory_id);
  const std::vector<SystemCall>& repeated_calls = fences.repeated_calls;
  if (request.has_passed_fence ||
      (fences.fence_count == repeated_calls.size() &&
       std::ranges::count(repeated_calls, request.thread_id, &SystemCall::thread_id) == 0)) {
    return {};
  }
  SystemCall call;
  if (!request.is_classified) {
    ASSIGN_OR_RETURN(call, requests_.read_system_call(request));
  }
  if (call.kind == SystemCallKind::kPathWalk && std::ranges::count(repeated_calls, call) != 0) {
    return requests_.wait_for_activity(request, directory_id);  // No timeout moves a dentry.
  }
  request.is_classified = true;
  if (requests_.get_poll_clock() >= fences.fence_end_time && fences.untimed_fence_count == 0) {
    return {};
  }
  if (call.kind == SystemCallKind::kOutsidePathWalk) {
    PROBE("fuse.fence_passed");
    request.has_passed_fence = true;
    return {};
  }
  return requests_.poll_request(request);
}

// The attributes of the directory must be invalid in the kernel.
void NameCoherence::raise_fence(InodeId directory_id) {
  requests_.begin_activity(directory_id);
  Fences& fences = fences_[directory_id];
  ++fences.fence_count;
  start_fence_timeout(fences);
}

void NameCoherence::start_fence_timeout(Fences& fences) const {
  fences.fence_end_time = requests_.get_poll_clock() + max_entry_timeout_ + kFenceMargin;
}

void NameCoherence::lower_fence(InodeId directory_id) {
  if (--fences_.at(directory_id).fence_count == 0) {
    fences_.erase(directory_id);
  }
  requests_.update_activity(directory_id);
  requests_.resume_polled_requests();
}

// Expires `names` and every valid name behind a fence, and stops caching new ones. So a system call
// that one fence restarts does not meet a second one, for which it could not be restarted again.
void NameCoherence::fence_directory(InodeId directory_id, std::vector<std::string> names) {
  PROBE("fuse.name_fence");
  const TimePoint now = runtime_.get_time();
  absl::erase_if(contention_end_times_, [&](const auto& entry) { return entry.second <= now; });
  contention_end_times_[directory_id] = now + kContentionDuration;
  const KeyRange range = make_object_range(directory_id);
  NamesByDirectory all_names{{directory_id, std::move(names)}};
  inodes_.expire_names(range, all_names);
  if (all_names[directory_id].empty()) {
    return;
  }
  replies_.invalidate_attributes(directory_id);
  raise_fence(directory_id);
  ++fences_.at(directory_id).untimed_fence_count;
  const Task on_expired = [this, directory_id,
                           forget_names =
                               track_recalled_names(directory_id, all_names[directory_id])] {
    forget_names();
    lower_fence(directory_id);
  };
  // The kernel starts the timeout of a name only when its thread runs.
  replies_.invalidate_inodes(
      {}, replies_.find_threads({range}),
      [this, directory_id, on_expired,
       names = std::move(all_names[directory_id])](const std::vector<InodeId>&) {
        --fences_.at(directory_id).untimed_fence_count;
        start_fence_timeout(fences_.at(directory_id));
        kernel_.expire_names(directory_id, names, on_expired);
      });
}

// may_linkat uses the kernel's mode even while it is invalid, so the next path walk must update it.
// No name is stale, so a walk waits at the fence for at most kFenceMargin.
void NameCoherence::record_cleared_mode_bits(InodeId inode_id) {
  replies_.invalidate_attributes(inode_id);
  NamesByDirectory names;
  if (inodes_.find_inode(inode_id) != nullptr) {
    inodes_.expire_names_of_inode(inode_id, /*includes_expired=*/false, names);
  }
  for (const auto& entry : names) {
    const InodeId parent_id = entry.first;
    for (const std::string& name : entry.second) {
      inodes_.record_name(parent_id, name, inode_id, /*is_valid=*/true);  // For the next recall.
    }
    replies_.invalidate_attributes(parent_id);
    requests_.begin_activity(parent_id);
    Fences& fences = fences_[parent_id];
    fences.fence_end_time =
        std::max(fences.fence_count++ == 0 ? Duration::zero() : fences.fence_end_time,
                 requests_.get_poll_clock() + kFenceMargin);
    kernel_.expire_names(parent_id, entry.second, [this, parent_id] { lower_fence(parent_id); });
  }
}

// A directory stays in the kernel while any dentry beneath it does, even an expired one. A
// notification that drops them names no inode, and could hit a new directory of the same name. A
// lookup cannot: the kernel drops the old dentry with its subtree when the result differs. It needs
// leases on the path, so it is made only if the cheaper request has had no effect.
void NameCoherence::release_orphan(InodeId inode_id) {
  release_placeholders(inode_id);
  KernelInode* inode = inodes_.find_inode(inode_id);
  if (inode == nullptr) {
    return;
  }
  if (!inode->is_directory) {
    inodes_.release_file(inode_id, /*is_removed=*/true);
    post_task([this] { evict_unused_entries(); });
  } else if (const uint32_t count = ++inode->orphan_report_count;
             count == 1 || !std::has_single_bit(count)) {
    kernel_.release_inodes({{.inode_id = inode_id}});
  } else {
    orphan_ids_.push_back(inode_id);
    if (orphan_ids_.size() == 1) {
      post_task([this] { look_up_next_orphan(); });
    }
  }
}

void NameCoherence::look_up_next_orphan() {
  for (; !orphan_ids_.empty(); orphan_ids_.pop_front()) {
    if (std::optional<std::string> path = inodes_.find_path(orphan_ids_.front())) {
      PROBE("fuse.orphan_looked_up");
      kernel_.look_up_path(std::move(*path), [this](InodeId, const Task& close_path) {
        close_path();
        orphan_ids_.pop_front();
        look_up_next_orphan();
      });
      return;
    }
  }
}

// Nothing waits for these effects. They bound the memory, and let the servers free removed files.
void NameCoherence::evict_unused_entries() {
  if (std::vector<UnusedInode> inodes = inodes_.take_unused_inodes(); !inodes.empty()) {
    kernel_.release_inodes(std::move(inodes));
  }
  for (const auto& entry : inodes_.take_evicted_names()) {
    kernel_.expire_names(entry.first, entry.second,
                         [this, entry] { inodes_.confirm_eviction(entry.first, entry.second); });
  }
}

Result<void> NameCoherence::restart_truncating_open(Request& request, InodeId inode_id) {
  return restart_call_once(request).map_error([&](Error error) {
    if (error.code == std::errc{ESTALE}) {
      PROBE("fuse.truncating_open_restarted");
      error.message = fmt::format("the open that truncates inode_id={} must restart", inode_id);
    }
    return error;
  });
}

Result<void> NameCoherence::restart_call_once(Request& request) {
  ASSIGN_OR_RETURN(const SystemCall call, requests_.read_system_call(request));
  if (!claim_restart(request, call.registers)) {
    return {};
  }
  return make_error(std::errc{ESTALE}, "the call of thread_id={} must restart", request.thread_id);
}

void NameCoherence::record_restart(Request& request) {
  if (request.restarts_call) {
    fence_placeholders(request);
    restarted_calls_.try_emplace(request.thread_id, kUnreadRegisters);
  } else if (request.kind == RequestKind::kMutation) {
    restarted_calls_.erase(request.thread_id);
  }
}

}  // namespace epochfs::fuse
