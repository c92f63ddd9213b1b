#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

#include "base/result.h"
#include "client/operation.h"
#include "fuse/transport/thread_state.h"

namespace epochfs::fuse {

// The thread that sent a request, and the permission rules that apply to it.
//
// The kernel checks permissions before it sends a request. Another client may change them while the
// request waits for a lease, so the adapter repeats the check after a wait.
class Caller {
 public:
  Caller(uint32_t user_id, uint32_t group_id, pid_t thread_id)
      : user_id_(user_id), group_id_(group_id), thread_id_(thread_id) {}

  [[nodiscard]] uint32_t get_user_id() const { return user_id_; }
  [[nodiscard]] uint32_t get_group_id() const { return group_id_; }
  [[nodiscard]] pid_t get_thread_id() const { return thread_id_; }
  [[nodiscard]] bool is_root() const { return user_id_ == 0; }

  // `mask` combines R_OK, W_OK and X_OK. Fails with EACCES.
  [[nodiscard]] Result<void> check_access(const proto::Access& access, uint32_t mask) const;
  // Applies the sticky bit of `parent` to the removal of an entry for `child`. Fails with EPERM.
  [[nodiscard]] Result<void> check_sticky_bit(const proto::Access& parent,
                                              const proto::Access& child) const;
  // Applies the rules of chmod, chown, truncate and utimensat.
  [[nodiscard]] Result<void> check_changes(const proto::Access& access,
                                           const client::AttributeChanges& changes) const;
  [[nodiscard]] bool is_owner(const proto::Access& access) const;
  [[nodiscard]] bool has_capability(int capability) const;

  // Returns the set-id bits of `access` that a write, truncation or chown by this caller removes.
  [[nodiscard]] uint32_t get_set_id_bits_to_clear(const proto::Access& access) const;
  [[nodiscard]] bool may_keep_set_group_id(const proto::Access& access) const;

 private:
  [[nodiscard]] const ThreadStatus& get_thread_status() const;
  [[nodiscard]] bool is_group_member(uint32_t group_id) const;

  uint32_t user_id_;
  uint32_t group_id_;
  pid_t thread_id_;
  mutable std::optional<ThreadStatus> thread_status_;  // Read only if the ids do not decide.
};

}  // namespace epochfs::fuse
