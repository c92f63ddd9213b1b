#pragma once

#include <sys/types.h>

#include <set>
#include <string>

namespace epochfs::system {

// Returns the inodes on `device_number` that a process executes or has a descriptor of, under one
// of `names`. Sends no request to a FUSE mount.
[[nodiscard]] std::set<ino_t> list_linked_inodes(dev_t device_number,
                                                 const std::set<std::string>& names);

}  // namespace epochfs::system
