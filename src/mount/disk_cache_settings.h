#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "base/result.h"
#include "disk_cache/disk_cache_options.h"

namespace epochfs::mount {

// Returns the options of a cache at `path`, whose parent exists. Without `capacity_bytes`, the size
// of its file system determines the capacity.
[[nodiscard]] Result<disk_cache::DiskCacheOptions> make_disk_cache_options(
    const std::filesystem::path& path, const std::filesystem::path& credential_path,
    std::optional<uint64_t> capacity_bytes);

}  // namespace epochfs::mount
