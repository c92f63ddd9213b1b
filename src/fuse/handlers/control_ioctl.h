#pragma once

#include <sys/ioctl.h>

namespace epochfs::fuse {

// Hands the daemon the control connection whose descriptor is the argument.
inline constexpr unsigned kControlHandoverCommand = _IO(0xEF, 2);

}  // namespace epochfs::fuse
