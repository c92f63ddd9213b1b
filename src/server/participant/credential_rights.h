#pragma once

#include <cstdint>

#include "base/result.h"
#include "proto/cluster.pb.h"
#include "proto/model.pb.h"

namespace epochfs {

// What some process under a credential may do to an object, judged by the object's own mode, owner
// and ACL. Ancestors are not considered. An owner has every permission, because it may change the
// mode.
class CredentialRights {
 public:
  // `credential` must outlive this object.
  explicit CredentialRights(const proto::Credential& credential) : credential_(credential) {}

  // The data of a file, which executing it reads too, or all entries of a directory.
  [[nodiscard]] bool may_read(const proto::Access& access) const;
  // One entry of a directory, by name.
  [[nodiscard]] bool may_search(const proto::Access& access) const;
  [[nodiscard]] bool may_write(const proto::Access& access) const;

  // Judges a well-formed change by the inode record before it, which is empty for a new object.
  // Only an owner changes permissions, so the verdict does not depend on how epochs were folded.
  [[nodiscard]] Result<void> authorize_change(const proto::Object& record,
                                              const proto::ObjectChange& change) const;

 private:
  [[nodiscard]] bool has_user(uint32_t user_id) const;
  [[nodiscard]] bool has_group(uint32_t group_id) const;
  // Returns the union of the rwx bits of all identities under the credential.
  [[nodiscard]] uint32_t get_permission_bits(const proto::Access& access) const;
  [[nodiscard]] Result<void> authorize_owner_change(const proto::Object& record,
                                                    const proto::ObjectChange& change) const;
  [[nodiscard]] Result<void> authorize_non_owner_change(const proto::Object& record,
                                                        const proto::ObjectChange& change) const;

  const proto::Credential& credential_;
};

}  // namespace epochfs
