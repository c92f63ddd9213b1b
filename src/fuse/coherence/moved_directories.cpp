// Lookups that find a directory which another client has moved.
//
// The kernel must move the old dentry. It only tries the two locks for that, and otherwise restarts
// the system call, once. So the daemon repeats the lookup until the dentry has moved, while the
// restarted call waits at a fence. That call must not have to move a dentry again. It gets a
// placeholder if it accepts one, and otherwise continues only under a lease on the name.

#include <absl/strings/str_split.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {
namespace {

// No request reports that a call has ended without a restart, so its record expires.
constexpr Duration kRestartTimeout = std::chrono::seconds(10);
// The daemon's walk may be unable to move the dentry, as after ELOOP or EACCES.
constexpr uint32_t kMaxRepeatCount = 16;

// Whether `name` occurs in `paths`, and only as a last component.
bool is_last_name(const std::vector<std::string>& paths, std::string_view name) {
  bool is_found = false;
  for (const std::string& path : paths) {
    const std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
    if (const auto match = std::ranges::find(names, name); match != names.end()) {
      if (match + 1 != names.end()) {
        return false;
      }
      is_found = true;
    }
  }
  return is_found;
}

}  // namespace

bool NameCoherence::may_move_dentry(InodeId inode_id, InodeId parent_id) const {
  return inodes_.has_other_parent(inode_id, parent_id) || moving_directory_ids_.contains(inode_id);
}

// A mutation needs the real inode of its parent, so only its last name can be a placeholder.
Result<bool> NameCoherence::can_use_placeholder(Request& request, const SystemCall& call,
                                                std::string_view name) {
  if (!call.accepts_placeholder || call.is_stat ||
      (call.may_create_entry && call.kind == SystemCallKind::kOutsidePathWalk)) {
    return call.accepts_placeholder;
  }
  ASSIGN_OR_RETURN(const std::vector<std::string> paths, requests_.read_paths(request, call));
  return is_last_name(paths, name);
}

// A restarted removal or rename could not restart again for an outdated dentry; see check_dentry.
// So the names of a rename get no timeout. Returns whether `child` must also be a placeholder,
// because it is a directory without a dentry of that name.
Result<bool> NameCoherence::is_restarted_change(Request& request, InodeId parent_id,
                                                std::string_view name,
                                                const client::InodeView& child) {
  const auto restart = restarted_calls_.find(request.thread_id);
  if (restart == restarted_calls_.end()) {
    return false;
  }
  ASSIGN_OR_RETURN(const SystemCall call, requests_.read_system_call(request));
  if (call.registers != restart->second) {
    restarted_calls_.erase(restart);
    return false;
  }
  if (call.may_rename) {
    contention_end_times_[parent_id] = runtime_.get_time() + kRestartTimeout;
  }
  if (call.is_stat || child.access->type() != proto::FILE_TYPE_DIRECTORY ||
      inodes_.get_dentry_child(parent_id, name) == child.inode_id) {
    return false;
  }
  return can_use_placeholder(request, call, name);
}

Result<EntryReply> NameCoherence::make_moved_entry(Request& request, InodeId parent_id,
                                                   std::string_view name,
                                                   const client::InodeView& child) {
  SystemCall call;
  if (!kernel_.is_own_thread(request.thread_id)) {
    ASSIGN_OR_RETURN(call, requests_.read_system_call(request));
  }
  if (was_absent_during_call(call, parent_id, name)) {
    PROBE("fuse.restart_found_absent_name");
    return EntryReply();
  }
  const bool has_moved = inodes_.has_other_parent(child.inode_id, parent_id);
  // A revalidation moves no dentry. If it fails, a new lookup follows.
  ASSIGN_OR_RETURN(const bool is_revalidation, revalidates_directory(request, child.inode_id));
  if (is_revalidation) {
    EntryReply reply = make_entry(request, parent_id, name, child);
    if (has_moved) {
      move_directory(parent_id, child.inode_id);
    }
    return reply;
  }
  ASSIGN_OR_RETURN(const bool is_placeholder_usable, can_use_placeholder(request, call, name));
  const bool is_known = call.kind != SystemCallKind::kUnknown;
  // If the daemon cannot tell a restart from a holder of the parent's lock, no fence may hold it.
  const bool is_unrestartable = is_placeholder_usable && call.may_create_entry;
  if (is_unrestartable ||
      (is_known && !claim_restart(request, call.registers) && is_placeholder_usable)) {
    PROBE("fuse.moved_directory_placeholder");
    EntryReply reply = substitute_entry(parent_id, name, child, /*is_readable=*/true);
    if (call.is_stat) {
      move_directory(parent_id, child.inode_id);
    } else {
      inodes_.mark_parent_unknown(child.inode_id);  // The call holds the lock of the parent.
    }
    return reply;
  }
  EntryReply reply = make_entry(request, parent_id, name, child);
  ++moving_lookup_count_;
  if (has_moved) {
    move_directory(parent_id, child.inode_id);
  }
  if (is_known) {
    prepare_restart(parent_id, call);
  }
  if (is_known && !is_placeholder_usable) {
    add_moved_entry(parent_id, name, call);
  }
  return reply;
}

void NameCoherence::add_moved_entry(InodeId parent_id, std::string_view name,
                                    const SystemCall& call) {
  const TimePoint now = runtime_.get_time();
  std::erase_if(moved_entries_, [&](const auto& entry) {
    return entry.second.expiry_time <= now && entry.second.waiter.expired();
  });
  moved_entries_[{parent_id, call.thread_id}] = {std::string(name), call.registers,
                                                 now + kRestartTimeout};
}

// The permission check of the parent is the last request of the restart that holds no lock. It is
// answered only while the name is leased and its dentry is in place. A recall then waits for the
// thread to send its LOOKUP.
Result<void> NameCoherence::confirm_moved_entry(Request& request, client::Operation& operation,
                                                InodeId parent_id) {
  RETURN_IF_ERROR(restart_after_revalidation(request, parent_id));
  const auto entry = moved_entries_.find({parent_id, request.thread_id});
  if (entry == moved_entries_.end()) {
    return {};
  }
  ASSIGN_OR_RETURN(const SystemCall call, requests_.read_system_call(request));
  MovedEntry& moved = entry->second;
  moved.is_absent = false;
  if (call.kind != SystemCallKind::kPathWalk || call.registers != moved.registers ||
      (moved.expiry_time <= runtime_.get_time() && moved.waiter.lock().get() != &request) ||
      moved.repeat_count == kMaxRepeatCount) {
    return {};
  }
  const Result<client::InodeView> child = operation.look_up_entry(parent_id, moved.name);
  if (!child && child.error().code == client::kWouldBlock) {
    moved.waiter = request.weak_from_this();
    return tl::unexpected(child.error());
  }
  if (child && may_move_dentry(child->inode_id, parent_id)) {
    PROBE("fuse.restart_prepared_again");
    ++moved.repeat_count;
    request.is_classified = false;
    prepare_restart(parent_id, call);
    return requests_.wait_for_activity(request, parent_id);
  }
  const auto is_parent_range = [&](const KeyRange& range) {
    return range.overlaps(make_object_range(parent_id));
  };
  if (std::ranges::any_of(recalls_.get_drains(), [&](const Drain& drain) {
        return drain.phase != Drain::Phase::kResizes &&
               std::ranges::any_of(drain.ranges, is_parent_range);
      })) {
    return recalls_.wait_for_drain(request);  // That recall would not wait for the thread.
  }
  moved.is_absent = !child && child.error().code == std::errc::no_such_file_or_directory;
  requests_.hold_request(request);  // A recall waits only for the threads of held requests.
  return {};
}

// The lookup of an absent name waits for the lock of the parent, and no recall can wait for that.
// Each call checks the parent anew until `expiry_time`, so `is_absent` is not from an earlier one.
bool NameCoherence::was_absent_during_call(const SystemCall& call, InodeId parent_id,
                                           std::string_view name) const {
  const auto entry = moved_entries_.find({parent_id, call.thread_id});
  return entry != moved_entries_.end() && entry->second.is_absent && entry->second.name == name &&
         entry->second.expiry_time > runtime_.get_time();
}

// The attributes of the parent then get no timeout, so that the restart sends its GETATTR.
bool NameCoherence::has_moved_entry(InodeId parent_id) const {
  return std::any_of(
      moved_entries_.lower_bound({parent_id, 0}), moved_entries_.lower_bound({parent_id + 1, 0}),
      [this](const auto& entry) { return entry.second.expiry_time > runtime_.get_time(); });
}

void NameCoherence::move_directory(InodeId parent_id, InodeId directory_id) {
  std::optional<std::string> path = inodes_.find_path(directory_id);
  if (!path) {
    inodes_.mark_parent_unknown(directory_id);
    return;
  }
  PROBE("fuse.directory_moved");
  raise_move_fence(parent_id);
  // A stat can return before the move, and ".." must not lead to the old parent afterwards.
  raise_move_fence(directory_id);
  moving_directory_ids_.insert(directory_id);
  kernel_.look_up_path(std::move(*path), [=, this](InodeId found_id, const Task& close_path) {
    close_path();
    if (found_id != directory_id) {
      inodes_.mark_parent_unknown(directory_id);
    }
    moving_directory_ids_.erase(moving_directory_ids_.find(directory_id));
    lower_move_fence(parent_id);
    lower_move_fence(directory_id);
    for (const Task& on_moved : std::exchange(move_callbacks_, {})) {
      on_moved();
    }
  });
}

// The restart must not meet another moved directory, so the daemon first walks the whole paths of
// the call. They can lead to a file system that blocks, so no other thread waits for this.
void NameCoherence::prepare_restart(InodeId parent_id, const SystemCall& call) {
  raise_move_fence(parent_id);
  fences_.at(parent_id).repeated_calls.push_back(call);
  repeat_lookups(parent_id, call);
}

void NameCoherence::prepare_restart_after_move(Request& request, InodeId former_parent_id,
                                               const SystemCall& call) {
  if (!kernel_.is_own_thread(request.thread_id) &&
      inodes_.find_inode(former_parent_id) != nullptr) {
    claim_restart(request, call.registers);
    prepare_restart(former_parent_id, call);
  }
}

void NameCoherence::repeat_lookups(InodeId parent_id, const SystemCall& call) {
  kernel_.look_up_arguments(call, [=, this, lookup_count = moving_lookup_count_](bool is_stale) {
    if (!is_stale || lookup_count == moving_lookup_count_) {  // ESTALE can have other causes.
      std::vector<SystemCall>& calls = fences_.at(parent_id).repeated_calls;
      calls.erase(std::ranges::find(calls, call));
      lower_move_fence(parent_id);
    } else if (moving_directory_ids_.empty()) {
      repeat_lookups(parent_id, call);
    } else {
      move_callbacks_.emplace_back([=, this] { repeat_lookups(parent_id, call); });
    }
  });
}

void NameCoherence::raise_move_fence(InodeId directory_id) {
  replies_.invalidate_attributes(directory_id);
  raise_fence(directory_id);
  requests_.begin_own_call();
}

void NameCoherence::lower_move_fence(InodeId directory_id) {
  requests_.end_own_call();
  lower_fence(directory_id);
}

void NameCoherence::finish_moved_entry(const Request& request, InodeId inode_id) {
  if (const auto entry = moved_entries_.find({inode_id, request.thread_id});
      entry != moved_entries_.end() && !entry->second.is_absent) {
    moved_entries_.erase(entry);
  }
}

}  // namespace epochfs::fuse
