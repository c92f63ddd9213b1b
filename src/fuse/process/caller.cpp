#include "fuse/process/caller.h"

#include <linux/capability.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <functional>
#include <utility>
#include <vector>

#include "model/executable.h"
#include "model/posix_acl.h"

namespace epochfs::fuse {
namespace {

// Returns the strictest level if the setting cannot be read.
int read_protection_level(const char* path) {
  int level = 2;
  std::ifstream(path) >> level;
  return level;
}

}  // namespace

Result<void> Caller::check_access(const proto::Access& access, uint32_t mask) const {
  const bool is_search_or_read =
      access.type() == proto::FILE_TYPE_DIRECTORY ? (mask & W_OK) == 0 : mask == R_OK;
  // No capability executes a file that has no execute bit.
  const bool may_override = access.type() == proto::FILE_TYPE_DIRECTORY || (mask & X_OK) == 0 ||
                            (access.mode() & kExecuteBits) != 0;
  const std::vector<bool> results = list_possible_results(access, mask);
  if (std::ranges::all_of(results, std::identity())) {
    return {};
  }
  if (!is_inspectable() &&
      ((is_root() && may_override) || std::ranges::any_of(results, std::identity()))) {
    return make_unconfirmed_error();
  }
  if ((may_override && has_capability_for(access, CAP_DAC_OVERRIDE)) ||
      (is_search_or_read && has_capability_for(access, CAP_DAC_READ_SEARCH))) {
    return {};
  }
  return make_error(std::errc::permission_denied, "mode={:o} denies mask={:o} to user_id={}",
                    access.mode(), mask, user_id_);
}

Result<void> Caller::check_sticky_bit(const proto::Access& parent,
                                      const proto::Access& child) const {
  if ((parent.mode() & S_ISVTX) == 0 || parent.user_id() == user_id_ ||
      child.user_id() == user_id_ || has_capability_for(child, CAP_FOWNER)) {
    return {};
  }
  return make_error(std::errc::operation_not_permitted,
                    "user_id={} owns neither the sticky directory nor its entry", user_id_);
}

Result<void> Caller::check_link(const proto::Access& file) const {
  const bool is_ordinary = file.type() == proto::FILE_TYPE_REGULAR &&
                           (file.mode() & S_ISUID) == 0 &&
                           (file.mode() & (S_ISGID | S_IXGRP)) != (S_ISGID | S_IXGRP);
  if (is_owner(file) || (is_ordinary && check_access(file, R_OK | W_OK)) ||
      read_protection_level("/proc/sys/fs/protected_hardlinks") == 0) {
    return {};
  }
  return make_error(std::errc::operation_not_permitted,
                    "user_id={} may not link to mode={:o} of user_id={}", user_id_, file.mode(),
                    file.user_id());
}

Result<void> Caller::check_creating_open(const proto::Access& parent,
                                         const proto::Access& file) const {
  if ((parent.mode() & S_ISVTX) == 0 || (parent.mode() & (S_IWGRP | S_IWOTH)) == 0 ||
      file.user_id() == parent.user_id() || file.user_id() == user_id_ ||
      read_protection_level("/proc/sys/fs/protected_regular") <
          ((parent.mode() & S_IWOTH) != 0 ? 1 : 2)) {
    return {};
  }
  return make_error(std::errc::permission_denied,
                    "the file of user_id={} in a sticky directory is protected from O_CREAT",
                    file.user_id());
}

Result<void> Caller::check_changes(const proto::Access& access,
                                   const client::AttributeChanges& changes) const {
  const auto is_explicit = [](std::optional<int64_t> time) {
    return time && *time != client::kCurrentTime;
  };
  const bool needs_owner = changes.mode || is_explicit(changes.access_time_ns) ||
                           is_explicit(changes.modification_time_ns);
  const bool is_chown_unprivileged = access.user_id() == user_id_ &&
                                     changes.user_id.value_or(user_id_) == user_id_ &&
                                     (!changes.group_id || *changes.group_id == access.group_id() ||
                                      is_group_member(*changes.group_id));
  const bool needs_chown = (changes.user_id || changes.group_id) && !is_chown_unprivileged;
  if ((needs_owner && !is_owner(access)) ||
      (needs_chown && !has_capability_for(access, CAP_CHOWN))) {
    return make_error(std::errc::operation_not_permitted,
                      "user_id={} may not change an object of user_id={}", user_id_,
                      access.user_id());
  }
  const bool changes_times = changes.access_time_ns || changes.modification_time_ns;
  if (changes.size_bytes || (changes_times && !is_owner(access))) {
    return check_access(access, W_OK);
  }
  return {};
}

tl::unexpected<Error> Caller::make_unconfirmed_error() const {
  return make_error(std::errc{ESTALE}, "only the kernel knows the credentials of user_id={}",
                    user_id_);
}

bool Caller::is_owner(const proto::Access& access) const {
  if (access.user_id() == user_id_) {
    return true;
  }
  const UserNamespace* scope = find_capability_scope(CAP_FOWNER);
  return scope != nullptr && scope->has_user_id(access.user_id());
}

uint32_t Caller::get_set_id_bits_to_clear(const proto::Access& access) const {
  if (access.type() == proto::FILE_TYPE_DIRECTORY) {
    return 0;
  }
  const uint32_t mode = access.mode();
  const bool clears_group_bit =
      (mode & S_ISGID) != 0 && ((mode & S_IXGRP) != 0 || !may_keep_set_group_id(access));
  return (mode & S_ISUID) | (clears_group_bit ? S_ISGID : 0);
}

bool Caller::may_keep_set_group_id(const proto::Access& access) const {
  return is_group_member(access.group_id()) || has_capability_for(access, CAP_FSETID);
}

bool Caller::has_capability(int capability) const {
  const UserNamespace* scope = find_capability_scope(capability);
  return scope != nullptr && scope->is_own;
}

bool Caller::may_search_all_directories() const {
  return is_root() && is_inspectable() &&
         (has_capability(CAP_DAC_READ_SEARCH) || has_capability(CAP_DAC_OVERRIDE));
}

const std::optional<ThreadStatus>& Caller::get_thread_status() const {
  if (!std::exchange(is_status_read_, true)) {
    thread_status_ = read_thread_status(thread_id_);
    if (thread_status_ && thread_status_->file_system_user_id != user_id_) {
      thread_status_.reset();
    }
  }
  return thread_status_;
}

const UserNamespace* Caller::find_capability_scope(int capability) const {
  const std::optional<ThreadStatus>& status = get_thread_status();
  if (status ? ((status->capability_mask >> capability) & 1U) == 0 : !is_root()) {
    return nullptr;
  }
  if (!user_namespace_) {
    user_namespace_ = status ? read_user_namespace(thread_id_) : UserNamespace{.is_own = true};
  }
  return &*user_namespace_;
}

bool Caller::has_capability_for(const proto::Access& access, int capability) const {
  const UserNamespace* scope = find_capability_scope(capability);
  return scope != nullptr && scope->has_user_id(access.user_id()) &&
         scope->has_group_id(access.group_id());
}

std::vector<bool> Caller::list_possible_results(const proto::Access& access, uint32_t mask) const {
  std::vector<uint32_t> unknown_group_ids;
  const auto is_known_member = [&](uint32_t group_id) {
    if (group_id != group_id_ && !is_inspectable()) {
      unknown_group_ids.push_back(group_id);
    }
    return is_group_member(group_id);
  };
  std::vector results{is_access_granted(access, user_id_, is_known_member, mask)};
  for (const uint32_t extra_group_id : unknown_group_ids) {
    results.push_back(is_access_granted(
        access, user_id_,
        [&](uint32_t group_id) { return group_id == group_id_ || group_id == extra_group_id; },
        mask));
  }
  return results;
}

bool Caller::is_group_member(uint32_t group_id) const {
  return group_id == group_id_ ||
         (is_inspectable() && std::ranges::count(get_thread_status()->group_ids, group_id) != 0);
}

}  // namespace epochfs::fuse
