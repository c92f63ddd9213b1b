#include "import/directory_access.h"

#include <sys/stat.h>

#include <algorithm>
#include <string_view>

#include "model/posix_acl.h"

namespace epochfs::tree_import {
namespace {

constexpr uint32_t kReadAndSearchBits = 0555;

std::string_view get_access_acl(const proto::Access& access) {
  const proto::ExtendedAttribute* attribute = find_extended_attribute(access, kAccessAclName);
  return attribute == nullptr ? std::string_view() : attribute->value();
}

bool have_same_principals(const proto::Access& left, const proto::Access& right) {
  return left.user_id() == right.user_id() && left.group_id() == right.group_id() &&
         get_access_acl(left) == get_access_acl(right);
}

}  // namespace

bool have_same_permissions(const proto::Access& left, const proto::Access& right) {
  return have_same_principals(left, right) && left.mode() == right.mode();
}

proto::Access restrict_to_root(proto::Access access) {
  auto& attributes = *access.mutable_extended_attributes();
  attributes.erase(std::remove_if(attributes.begin(), attributes.end(),
                                  [](const proto::ExtendedAttribute& attribute) {
                                    return attribute.name() == kAccessAclName;
                                  }),
                   attributes.end());
  access.set_user_id(0);  // An owner could change the mode.
  access.set_mode(access.mode() & ~uint32_t{S_IRWXG | S_IRWXO});
  return access;
}

std::optional<proto::Access> make_interim_access(const proto::Access& current,
                                                 const proto::Access& access) {
  const uint32_t withheld_bits = kReadAndSearchBits & ~current.mode();
  if (withheld_bits == 0 && get_access_acl(current).empty()) {
    return std::nullopt;
  }
  if (!have_same_principals(current, access)) {
    return restrict_to_root(access);
  }
  if ((access.mode() & withheld_bits) == 0) {
    return std::nullopt;
  }
  proto::Access interim = access;
  interim.set_mode((access.mode() & (current.mode() | ~uint32_t{ACCESSPERMS})) |
                   (current.mode() & S_ISVTX));
  return interim;
}

}  // namespace epochfs::tree_import
