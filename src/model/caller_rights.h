#pragma once

#include <cstdint>

#include "base/result.h"
#include "proto/job.pb.h"
#include "proto/model.pb.h"

namespace epochfs {

// Drops the groups that `credential` lacks. Fails if it lacks the user, or all of the groups.
[[nodiscard]] Result<proto::Caller> limit_caller(const proto::Caller& caller,
                                                 const proto::Credential& credential);

// What the kernel would let the process do that has requested a job.
class CallerRights {
 public:
  // `job` must outlive this object.
  explicit CallerRights(const proto::Job& job)
      : caller_(job.request().caller()),
        is_root_(caller_.user_id() == 0 && job.credential().may_act_as_root()) {}

  [[nodiscard]] bool is_root() const { return is_root_; }
  // `permission_bits` are ACL_READ, ACL_WRITE and ACL_EXECUTE.
  [[nodiscard]] bool has_permissions(const proto::Access& access, uint32_t permission_bits) const;
  [[nodiscard]] Result<void> authorize_entry_change(const proto::Access& directory) const;
  [[nodiscard]] Result<void> authorize_removal(const proto::Access& directory,
                                               const proto::Access& child) const;

  // Changes the access of `source` into that of its copy by `cp -a` beneath `destination_parent`.
  // Fails if the caller could not read or create it.
  [[nodiscard]] Result<void> derive_copy(const proto::Access& destination_parent,
                                         proto::Object& source) const;

 private:
  [[nodiscard]] bool has_group(uint32_t group_id) const;

  const proto::Caller& caller_;
  bool is_root_;
};

}  // namespace epochfs
