#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace epochfs::system {

// Runs `arguments`, searching PATH, and fails unless the program exits with status 0.
[[nodiscard]] Result<void> run_external_program(std::vector<std::string> arguments);

}  // namespace epochfs::system
