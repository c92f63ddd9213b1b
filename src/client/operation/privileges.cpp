#include "client/operation/privileges.h"

#include <algorithm>

#include "model/posix_acl.h"

namespace epochfs::client {

bool has_privileges(const Inode* inode, uint32_t mode_bits) {
  return inode != nullptr && inode->has_access &&
         ((inode->access.mode() & mode_bits) != 0 ||
          find_extended_attribute(inode->access, kCapabilityName) != nullptr);
}

void remove_privileges(proto::Access& access, uint32_t mode_bits) {
  access.set_mode(access.mode() & ~mode_bits);
  auto& attributes = *access.mutable_extended_attributes();
  const auto capability = std::find_if(attributes.begin(), attributes.end(),
                                       [](const proto::ExtendedAttribute& attribute) {
                                         return attribute.name() == kCapabilityName;
                                       });
  if (capability != attributes.end()) {
    attributes.erase(capability);
  }
}

}  // namespace epochfs::client
