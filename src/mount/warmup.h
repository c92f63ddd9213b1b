#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>

#include "base/result.h"

// The side of `epochfs warmup` that runs in the command. It lists the tree through the kernel,
// which checks the caller's permissions and lets the mount prefetch the metadata. Then it asks the
// daemon for the data, which therefore does not pass through the kernel.

namespace epochfs::mount {

struct WarmupOptions {
  std::filesystem::path path;
  bool is_metadata_only = false;
};

struct WarmupProgress {
  uint64_t path_count = 0;
  uint64_t total_bytes = 0;  // Final once the first data is loaded.
  uint64_t loaded_bytes = 0;
  uint64_t skipped_path_count = 0;  // They could not be listed or examined.
  std::optional<Error> first_error;
};

// Follows no symlink beneath the path, and enters no other mount. `on_progress` is called often, by
// one thread at a time. Fails with ENOSPC, before it loads any data, if the tree exceeds a cache.
[[nodiscard]] Result<WarmupProgress> warm_up_tree(
    const WarmupOptions& options, const std::function<void(const WarmupProgress&)>& on_progress);

}  // namespace epochfs::mount
