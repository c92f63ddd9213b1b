#pragma once

#include <string_view>

#include "base/result.h"

namespace epochfs {

// Accepts any bytes but '/' and NUL, up to kMaxNameBytes, except "", "." and "..".
[[nodiscard]] Result<void> validate_name(std::string_view name);

}  // namespace epochfs
