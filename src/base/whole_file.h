#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"

namespace epochfs {

[[nodiscard]] Result<std::string> read_whole_file(const std::filesystem::path& path);

// Creates `path` with mode 0600, atomically and durably. Fails with errc::file_exists if it exists.
[[nodiscard]] Result<void> create_private_file(const std::filesystem::path& path,
                                               std::string_view contents);

// Creates or replaces `path` with mode 0644, atomically and durably.
[[nodiscard]] Result<void> replace_file(const std::filesystem::path& path,
                                        std::string_view contents);

// Like replace_file, for an existing file. Follows symbolic links, and keeps the owner and mode.
[[nodiscard]] Result<void> rewrite_file(const std::filesystem::path& path,
                                        std::string_view contents);

}  // namespace epochfs
