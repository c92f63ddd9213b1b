#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "base/result.h"
#include "client/operation.h"
#include "fuse/process/thread_status.h"

namespace epochfs::fuse {

// The thread that sent a request, and the permission rules that apply to it.
//
// The kernel checks permissions before it sends a request. Another client may change them while the
// request waits for a lease, so the adapter repeats the check after a wait.
//
// A request names only one user and one group. The other groups and the capabilities come from
// /proc. For a thread that cannot be inspected, only user 0 may have capabilities. If those or its
// other groups would decide check_access, the result is make_unconfirmed_error.
class Caller {
 public:
  Caller(uint32_t user_id, uint32_t group_id, pid_t thread_id)
      : user_id_(user_id), group_id_(group_id), thread_id_(thread_id) {}
  // For a thread that has been inspected already.
  Caller(uint32_t group_id, ThreadStatus status, UserNamespace user_namespace)
      : user_id_(status.file_system_user_id),
        group_id_(group_id),
        thread_id_(status.process_id),
        is_status_read_(true),
        thread_status_(std::move(status)),
        user_namespace_(std::move(user_namespace)) {}

  [[nodiscard]] uint32_t get_user_id() const { return user_id_; }
  [[nodiscard]] uint32_t get_group_id() const { return group_id_; }
  [[nodiscard]] pid_t get_thread_id() const { return thread_id_; }
  [[nodiscard]] bool is_root() const { return user_id_ == 0; }

  // `mask` combines R_OK, W_OK and X_OK. Fails with EACCES.
  [[nodiscard]] Result<void> check_access(const proto::Access& access, uint32_t mask) const;
  // Applies the sticky bit of `parent` to the removal of an entry for `child`. Fails with EPERM.
  [[nodiscard]] Result<void> check_sticky_bit(const proto::Access& parent,
                                              const proto::Access& child) const;
  // Applies fs.protected_hardlinks to a new link of `file`. Fails with EPERM.
  [[nodiscard]] Result<void> check_link(const proto::Access& file) const;
  // Applies fs.protected_regular to an open of the existing `file` with O_CREAT. Fails with EACCES.
  [[nodiscard]] Result<void> check_creating_open(const proto::Access& parent,
                                                 const proto::Access& file) const;
  // Applies the rules of chmod, chown, truncate and utimensat.
  [[nodiscard]] Result<void> check_changes(const proto::Access& access,
                                           const client::AttributeChanges& changes) const;
  // ESTALE, after which the kernel repeats a call that has a path, with its own check.
  [[nodiscard]] tl::unexpected<Error> make_unconfirmed_error() const;
  [[nodiscard]] bool is_owner(const proto::Access& access) const;
  // Whether the thread has the capability in the user namespace of this process.
  [[nodiscard]] bool has_capability(int capability) const;
  [[nodiscard]] bool may_search_all_directories() const;
  // False if the kernel acts for the thread with other credentials, as overlayfs does.
  [[nodiscard]] bool is_inspectable() const { return get_thread_status().has_value(); }
  // True if only the kernel can tell whether this unprivileged caller has the group.
  [[nodiscard]] bool is_membership_unknown(uint32_t group_id) const {
    return group_id != group_id_ && !is_root() && !is_inspectable();
  }

  // Returns the set-id bits of `access` that a write, truncation or chown by this caller removes.
  [[nodiscard]] uint32_t get_set_id_bits_to_clear(const proto::Access& access) const;
  [[nodiscard]] bool may_keep_set_group_id(const proto::Access& access) const;

 private:
  [[nodiscard]] const std::optional<ThreadStatus>& get_thread_status() const;
  // Returns null if the thread lacks the capability, and otherwise the namespace where it applies.
  [[nodiscard]] const UserNamespace* find_capability_scope(int capability) const;
  // Like capable_wrt_inode_uidgid in Linux.
  [[nodiscard]] bool has_capability_for(const proto::Access& access, int capability) const;
  // Returns whether the ids grant `mask`, and the same for each group that the thread may also
  // have.
  [[nodiscard]] std::vector<bool> list_possible_results(const proto::Access& access,
                                                        uint32_t mask) const;
  [[nodiscard]] bool is_group_member(uint32_t group_id) const;

  uint32_t user_id_;
  uint32_t group_id_;
  pid_t thread_id_;
  // Each is read only if the ids do not decide.
  mutable bool is_status_read_ = false;
  mutable std::optional<ThreadStatus> thread_status_;
  mutable std::optional<UserNamespace> user_namespace_;
};

}  // namespace epochfs::fuse
