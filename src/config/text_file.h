#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"

namespace epochfs {

[[nodiscard]] Result<std::string> read_text_file(const std::filesystem::path& path);

// Replaces the file atomically and durably.
[[nodiscard]] Result<void> write_text_file(const std::filesystem::path& path,
                                           std::string_view text);

}  // namespace epochfs
