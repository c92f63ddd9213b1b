#include "model/attribute_namespace.h"

#include <fmt/format.h>

#include "model/posix_acl.h"

namespace epochfs {

bool is_acl_name(std::string_view name) {
  return name == kAccessAclName || name == kDefaultAclName;
}

Result<void> validate_attribute_namespace(std::string_view name) {
  if (name == kUserPrefix || name == kTrustedPrefix || name == kSecurityPrefix) {
    return make_error(std::errc::invalid_argument, "extended attribute {:?} has no suffix", name);
  }
  if (name.starts_with(kUserPrefix) || name.starts_with(kTrustedPrefix) ||
      name.starts_with(kSecurityPrefix) || is_acl_name(name)) {
    return {};
  }
  return make_error(std::errc::not_supported, "extended attribute {:?} has an unknown namespace",
                    name);
}

}  // namespace epochfs
