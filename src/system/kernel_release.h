#pragma once

#include <utility>

namespace epochfs::system {

// Returns the major and minor version of the running kernel.
[[nodiscard]] std::pair<int, int> get_kernel_release();

}  // namespace epochfs::system
