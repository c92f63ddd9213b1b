#include "fuse/handlers/caller.h"

#include <linux/capability.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "model/posix_acl.h"

namespace epochfs::fuse {

Result<void> Caller::check_access(const proto::Access& access, uint32_t mask) const {
  const bool is_permitted = is_access_granted(
      access, user_id_, [this](uint32_t group_id) { return is_group_member(group_id); }, mask);
  const bool is_search_or_read =
      access.type() == proto::FILE_TYPE_DIRECTORY ? (mask & W_OK) == 0 : mask == R_OK;
  if (is_permitted || has_capability(CAP_DAC_OVERRIDE) ||
      (is_search_or_read && has_capability(CAP_DAC_READ_SEARCH))) {
    return {};
  }
  return make_error(std::errc::permission_denied, "mode={:o} denies mask={:o} to user_id={}",
                    access.mode(), mask, user_id_);
}

Result<void> Caller::check_sticky_bit(const proto::Access& parent,
                                      const proto::Access& child) const {
  if ((parent.mode() & S_ISVTX) == 0 || parent.user_id() == user_id_ || is_owner(child)) {
    return {};
  }
  return make_error(std::errc::operation_not_permitted,
                    "user_id={} owns neither the sticky directory nor its entry", user_id_);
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
  if ((needs_owner && !is_owner(access)) || (needs_chown && !has_capability(CAP_CHOWN))) {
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

bool Caller::is_owner(const proto::Access& access) const {
  return access.user_id() == user_id_ || has_capability(CAP_FOWNER);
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
  return is_root() || is_group_member(access.group_id()) || has_capability(CAP_FSETID);
}

const ThreadStatus& Caller::get_thread_status() const {
  if (!thread_status_) {
    thread_status_ = read_thread_status(thread_id_).value_or(ThreadStatus{});
  }
  return *thread_status_;
}

bool Caller::is_group_member(uint32_t group_id) const {
  return group_id == group_id_ || std::ranges::count(get_thread_status().group_ids, group_id) != 0;
}

bool Caller::has_capability(int capability) const {
  return is_root() || ((get_thread_status().capability_mask >> capability) & 1U) != 0;
}

}  // namespace epochfs::fuse
