#pragma once

#include <string_view>

#include "base/result.h"

namespace epochfs {

inline constexpr std::string_view kUserPrefix = "user.";
inline constexpr std::string_view kTrustedPrefix = "trusted.";
inline constexpr std::string_view kSecurityPrefix = "security.";

[[nodiscard]] bool is_acl_name(std::string_view name);

// Fails as setxattr(2) does unless the file system stores extended attributes named `name`.
[[nodiscard]] Result<void> validate_attribute_namespace(std::string_view name);

}  // namespace epochfs
