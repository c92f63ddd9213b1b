#pragma once

#include <cstdint>

#include "client/overlay/inode.h"

// What a change of a file's content removes: its file capabilities, and the set-id bits that the
// caller selects.
namespace epochfs::client {

// False if `inode` is null or its access record is not cached.
[[nodiscard]] bool has_privileges(const Inode* inode, uint32_t mode_bits);
void remove_privileges(proto::Access& access, uint32_t mode_bits);

}  // namespace epochfs::client
