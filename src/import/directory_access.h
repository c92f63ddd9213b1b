#pragma once

#include <optional>

#include "proto/model.pb.h"

namespace epochfs::tree_import {

// Whether the owner, the group, the mode and the access ACL are equal.
[[nodiscard]] bool have_same_permissions(const proto::Access& left, const proto::Access& right);

// Returns `access` restricted to root, without an access ACL.
[[nodiscard]] proto::Access restrict_to_root(proto::Access access);

// For a directory that changes from `current` to `access`, returns permissions that grant no more
// than either. Returns nothing if `access` lets nobody new read or search the directory.
[[nodiscard]] std::optional<proto::Access> make_interim_access(const proto::Access& current,
                                                               const proto::Access& access);

}  // namespace epochfs::tree_import
