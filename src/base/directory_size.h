#pragma once

#include <cstdint>
#include <filesystem>

namespace epochfs {

// Returns the disk space of everything beneath the directory `path`. Unreadable entries count as 0.
[[nodiscard]] uint64_t measure_allocated_bytes(const std::filesystem::path& path);

}  // namespace epochfs
