#pragma once

#include <cstdint>

#include "proto/model.pb.h"

namespace epochfs {

// Whether some user with some groups gets all of `permission_bits` from the mode and ACL of
// `access`, but not from those of `other`; see is_access_granted.
[[nodiscard]] bool grants_to_more_users(const proto::Access& access, const proto::Access& other,
                                        uint32_t permission_bits);

}  // namespace epochfs
