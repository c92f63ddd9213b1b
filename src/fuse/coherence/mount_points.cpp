// Lookups of the old name of a moved directory that has mounts beneath it.
//
// If a revalidation does not return the inode of its dentry, the kernel detaches those mounts, even
// if the dentry has moved meanwhile. So the daemon moves the dentry, returns its inode, and
// restarts the call at the request that follows. A call that may send none gets EINTR, after which
// the kernel keeps the dentry.
//
// A revalidation can arrive after its dentry has left the name. So the name keeps the record of
// that directory until a new lookup of it, which first waits for all such revalidations.

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <filesystem>
#include <set>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"
#include "fuse/process/call_registers.h"
#include "fuse/process/path_calls.h"
#include "fuse/transport/thread_state.h"

namespace epochfs::fuse {
namespace {

// Whether the call next sends a GETATTR or STATFS for a directory that its last name has found.
bool checks_last_directory(const SystemCall& call) {
  const CallRegisters registers = parse_call_registers(call.registers).value_or(CallRegisters{});
  return call.is_stat || registers.number == SYS_chdir || registers.number == SYS_faccessat ||
         registers.number == SYS_faccessat2 || registers.number == SYS_statfs ||
#ifdef SYS_access
         registers.number == SYS_access ||
#endif
         (registers.number == SYS_openat &&
          (registers.arguments[2] & (O_ACCMODE | O_CREAT | O_PATH | O_TRUNC)) == 0);
}

// Whether `name` occurs in `paths`, and never as a last component.
bool is_inner_name(const std::vector<std::string>& paths, std::string_view name) {
  bool is_found = false;
  for (const std::string& path : paths) {
    const std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
    if (!names.empty() && names.back() == name) {
      return false;
    }
    is_found |= std::ranges::count(names, name) != 0;
  }
  return is_found;
}

}  // namespace

// A placeholder would unhash such a dentry, and detach the mounts beneath it.
Result<bool> NameCoherence::revalidates_directory(Request& request, InodeId directory_id) {
  if (request.revalidation.value().directory_id != directory_id) {
    return false;
  }
  RETURN_IF_ERROR(requests_.read_system_call(request));  // The thread is then asleep.
  return is_revalidation_stack(read_kernel_stack(request.thread_id));
}

InodeId NameCoherence::start_revalidation(Request& request, InodeId parent_id,
                                          std::string_view name) {
  if (!request.revalidation) {
    const InodeId child_id = inodes_.get_dentry_child(parent_id, name);
    const bool is_directory = child_id != 0 && inodes_.find_inode(child_id)->is_directory;
    request.revalidation = Revalidation{is_directory ? child_id : 0};
    track_revalidation(request, parent_id, name);
  }
  return request.revalidation->directory_id;
}

// That directory has lost the name. Returns nothing if the kernel may invalidate its dentry.
Result<std::optional<EntryReply>> NameCoherence::keep_mounts(Request& request,
                                                             client::Operation& operation,
                                                             InodeId parent_id,
                                                             std::string_view name) {
  Revalidation& revalidation = request.revalidation.value();
  const InodeId directory_id = revalidation.directory_id;
  const std::optional<client::InodeView> leased = operation.peek_attributes(directory_id);
  if (inodes_.find_inode(directory_id) == nullptr ||
      (leased && leased->access->parent_ids().empty())) {
    return std::nullopt;
  }
  if (!revalidation.has_mounts) {
    return find_mounts(request, name);
  }
  if (!*revalidation.has_mounts) {
    return std::nullopt;
  }
  ASSIGN_OR_RETURN(const SystemCall call, requests_.read_system_call(request));
  const std::string stack = read_kernel_stack(request.thread_id);
  const bool is_revalidation = stack.empty() ? inodes_.has_alias(directory_id, parent_id, name)
                                             : is_revalidation_stack(stack);
  if (!is_revalidation) {  // The old inode would move its dentry back to this name.
    PROBE("fuse.lookup_follows_revalidations");
    revalidation.directory_id = 0;
    kernel_.invalidate_pages(parent_id, {}, /*may_be_dirty=*/true, {kAllThreads},
                             requests_.make_resume_task(request));
    return tl::unexpected(Error{kPostponed});
  }
  if (stack.empty() || kernel_.is_own_thread(request.thread_id)) {
    return refuse_revalidation(request, operation, parent_id, name);
  }
  ASSIGN_OR_RETURN(const std::vector<std::string> paths, requests_.read_paths(request, call));
  // That function looks up only inner names, including those in the targets of symlinks.
  const bool is_inner =
      stack.find("link_path_walk") != std::string::npos || is_inner_name(paths, name);
  if (!checks_last_directory(call) && !is_inner) {
    return refuse_revalidation(request, operation, parent_id, name);
  }
  if (!std::exchange(request.has_followed_move, true)) {  // Such a call holds no lock.
    post_task([this, directory_id, resume = requests_.make_resume_task(request)] {
      watches_.update_access(directory_id, resume);
    });
    return tl::unexpected(Error{kPostponed});
  }
  const Result<client::InodeView> view = operation.get_access_attributes(directory_id);
  if (!view && view.error().code == client::kWouldBlock) {
    return tl::unexpected(view.error());
  }
  if (!view || inodes_.has_alias(directory_id, parent_id, name)) {
    return refuse_revalidation(request, operation, parent_id, name);
  }
  PROBE("fuse.revalidation_restarted");
  claim_restart(request, call.registers);  // An earlier claim may be that of an equal call.
  add_moved_entry(directory_id, name, call);
  moved_entries_.at({directory_id, call.thread_id}).must_restart = true;
  record_lookup(*view);
  replies_.invalidate_attributes(directory_id);
  return EntryReply{.child = *view};
}

Result<void> NameCoherence::restart_after_revalidation(Request& request, InodeId directory_id) {
  const auto entry = moved_entries_.find({directory_id, request.thread_id});
  if (entry == moved_entries_.end() || !entry->second.must_restart) {
    return {};
  }
  ASSIGN_OR_RETURN(const SystemCall call, requests_.read_system_call(request));
  const bool is_same_call = call.registers == entry->second.registers;
  moved_entries_.erase(entry);
  return is_same_call ? make_error(std::errc{ESTALE}, "directory_id={} has moved", directory_id)
                      : Result<void>();
}

// Linux 6.1 and 6.12 also detach the mounts after each error except ENOMEM and EINTR. A program
// would repeat its call for ever after EINTR.
tl::unexpected<Error> NameCoherence::fail_lookup(Request& request, InodeId parent_id,
                                                 std::string_view name, const Error& error) {
  const InodeId directory_id = start_revalidation(request, parent_id, name);
  const bool has_dentry = directory_id == 0 ? inodes_.get_dentry_child(parent_id, name) != 0
                                            : inodes_.has_alias(directory_id, parent_id, name);
  if (error.code == std::errc::no_such_file_or_directory || error.code == std::errc{ESTALE} ||
      error.code == std::errc::interrupted || (error.code != kDentryRefused && !has_dentry)) {
    return tl::unexpected(error);
  }
  const std::optional<bool> has_mounts = request.revalidation.value().has_mounts;
  if (!has_mounts) {
    return find_mounts(request, name);
  }
  if (*has_mounts) {
    return make_error(std::errc::not_enough_memory, "name={:?} has mounts beneath it: {}", name,
                      error.message);
  }
  // Later kernels return most other errors to the program.
  return tl::unexpected(
      Error{error.code == kDentryRefused ? std::errc{ESTALE} : error.code, error.message});
}

// Returns nothing if the directory was removed, or if its dentry cannot be moved.
Result<std::optional<EntryReply>> NameCoherence::refuse_revalidation(const Request& request,
                                                                     client::Operation& operation,
                                                                     InodeId parent_id,
                                                                     std::string_view name) {
  const InodeId directory_id = request.revalidation.value().directory_id;
  if (!request.revalidation.value().is_on_mount_path) {
    return std::nullopt;
  }
  const Result<const proto::Access*> access = operation.get_access(directory_id);
  if (!access && access.error().code == client::kWouldBlock) {
    return tl::unexpected(access.error());
  }
  const bool is_unmoved =
      inodes_.has_alias(directory_id, parent_id, name) && !watches_.is_updating(directory_id);
  if (!access || (*access)->parent_ids().empty() ||
      (is_unmoved && unmovable_directory_ids_.erase(directory_id) != 0)) {
    return std::nullopt;
  }
  if (is_unmoved) {
    post_task([this, directory_id] {
      unmovable_directory_ids_.insert(directory_id);  // Until record_current_path.
      watches_.update_access(directory_id, [] {});
    });
  }
  PROBE("fuse.revalidation_refused");
  refused_walk_count_ += kernel_.is_own_thread(request.thread_id) ? 1 : 0;
  return make_error(std::errc::interrupted, "name={:?} has moved, and has mounts beneath it", name);
}

// A mount table has no inode numbers, so names are compared. It shows the directory under its old,
// its new or a temporary name. A file has a `directory_id` of 0.
tl::unexpected<Error> NameCoherence::find_mounts(Request& request, std::string_view name) {
  const auto paths = std::make_shared<std::set<std::filesystem::path>>();
  kernel_.run_inspection(
      [paths, &kernel = kernel_] { *paths = kernel.list_mount_point_paths(); },
      [this, paths, &request, old_name = std::string(name),
       resume = requests_.make_resume_task(request)] {
        Revalidation& revalidation = request.revalidation.value();
        const std::filesystem::path new_name =
            std::filesystem::path(inodes_.find_path(revalidation.directory_id).value_or(old_name))
                .filename();
        const auto is_directory_name = [&](const std::filesystem::path& component) {
          return component == old_name || component == new_name ||
                 is_temporary_name(component.native());
        };
        std::set<std::string> names;
        for (const std::filesystem::path& path : *paths) {
          names.insert(path.filename());
          revalidation.is_on_mount_path |= std::any_of(path.begin(), path.end(), is_directory_name);
        }
        revalidation.has_mounts = std::ranges::any_of(names, is_directory_name) ||
                                  (revalidation.directory_id != 0 &&
                                   inodes_.has_name_in_subtree(revalidation.directory_id, names));
        // The directory can have had a third name during the scan, so an earlier result counts too.
        absl::erase_if(mount_path_ids_, [&](InodeId id) {
          return inodes_.find_inode(id) == nullptr ||
                 (id == revalidation.directory_id && !*revalidation.has_mounts);
        });
        if (*revalidation.has_mounts && revalidation.is_on_mount_path) {
          mount_path_ids_.insert(revalidation.directory_id);
        }
        revalidation.is_on_mount_path |= mount_path_ids_.contains(revalidation.directory_id);
        resume();
      });
  return tl::unexpected(Error{kPostponed});
}

}  // namespace epochfs::fuse
