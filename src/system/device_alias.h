#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>

#include "base/result.h"

namespace epochfs::system {

// The mount table shows the path by which mount(2) has found a block device. Runs `mount_device` on
// a thread for which the file name of `alias_path` is a relative path of `device_path`. The threads
// that it starts share its working directory, which is "/" afterwards.
[[nodiscard]] Result<void> run_with_device_alias(const std::filesystem::path& device_path,
                                                 const std::filesystem::path& alias_path,
                                                 absl::FunctionRef<Result<void>()> mount_device);

}  // namespace epochfs::system
