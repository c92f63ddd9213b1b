#pragma once

#include <chrono>
#include <filesystem>

#include "base/result.h"

namespace epochfs::system {

// Resolves the symlinks in the longest existing prefix of the absolute `path`. Returns `path` if a
// lookup fails, and ETIMEDOUT if the lookups block for `timeout`. They run in a child process, so
// the caller must have no other threads.
[[nodiscard]] Result<std::filesystem::path> get_canonical_path(const std::filesystem::path& path,
                                                               std::chrono::milliseconds timeout);

}  // namespace epochfs::system
