#pragma once

#include <filesystem>
#include <functional>

#include "base/result.h"

namespace epochfs::system {

// Reports that the daemon works, and redirects its output to `log_path`.
using ReadinessCallback = std::function<void(const std::filesystem::path& log_path)>;

// Runs `daemon` in a child process with its own session, which shares the caller's standard error
// until it is ready. In the caller, returns once the child is ready, or exits with the child's
// status if that ends first. In the child, returns the result of `daemon`. Must be called before
// any other thread starts. The child closes its inherited descriptors when it is ready.
[[nodiscard]] Result<void> run_in_background_process(
    const std::function<Result<void>(ReadinessCallback)>& daemon);

}  // namespace epochfs::system
