#include "client/operation/extended_attributes.h"

#include <fmt/format.h>

#include <algorithm>
#include <string>

#include "model/limits.h"
#include "model/posix_acl.h"

namespace epochfs::client {

Result<void> change_extended_attribute(const ExtendedAttributeChange& change,
                                       proto::Access& access) {
  if (change.name.empty() || change.name.size() > kMaxNameBytes) {
    return make_error(std::errc::result_out_of_range,
                      "attribute name has {} bytes, outside 1 to {}", change.name.size(),
                      kMaxNameBytes);
  }
  auto& attributes = *access.mutable_extended_attributes();
  const int index = get_extended_attribute_index(access, change.name);
  const bool is_present = find_extended_attribute(access, change.name) != nullptr;
  if (!change.value) {
    if (!is_present) {
      return make_error(std::errc::no_message_available, "attribute {:?} does not exist",
                        change.name);
    }
    attributes.erase(attributes.begin() + index);
    return {};
  }
  if (!is_present) {
    attributes.Add()->set_name(std::string(change.name));
    std::rotate(attributes.pointer_begin() + index, attributes.pointer_end() - 1,
                attributes.pointer_end());
  }
  attributes.begin()[index].clear_hidden_value_bytes();
  attributes.begin()[index].set_value(std::string(*change.value));

  uint64_t size_bytes = 0;
  for (const proto::ExtendedAttribute& attribute : attributes) {
    size_bytes +=
        attribute.name().size() + attribute.value().size() + attribute.hidden_value_bytes();
  }
  if (size_bytes > kMaxExtendedAttributeBytes) {
    return make_error(std::errc::no_space_on_device,
                      "the extended attributes would have {} bytes, the limit is {}", size_bytes,
                      kMaxExtendedAttributeBytes);
  }
  return {};
}

}  // namespace epochfs::client
