#pragma once

#include <filesystem>

#include "base/result.h"

namespace epochfs {

// Aborts and removes the epochfs mount on the canonical `path`, if there is one.
[[nodiscard]] Result<void> detach_mount(const std::filesystem::path& path);

}  // namespace epochfs
