#include "import/directory_access.h"

#include <linux/posix_acl.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <string_view>
#include <utility>

#include "model/posix_acl.h"

namespace epochfs::tree_import {
namespace {

constexpr uint32_t kReadAndSearchBits = ACL_READ | ACL_EXECUTE;

// The effective read and search bits of each ACL entry, by its tag and id.
using ReaderBits = std::map<std::pair<uint16_t, uint32_t>, uint32_t>;

std::string_view get_access_acl(const proto::Access& access) {
  const proto::ExtendedAttribute* attribute = find_extended_attribute(access, kAccessAclName);
  return attribute == nullptr ? std::string_view() : attribute->value();
}

bool have_same_principals(const proto::Access& left, const proto::Access& right) {
  return left.user_id() == right.user_id() && left.group_id() == right.group_id() &&
         get_access_acl(left) == get_access_acl(right);
}

ReaderBits get_reader_bits(const proto::Access& access) {
  const uint32_t mask_bits = (access.mode() >> 3U) & kReadAndSearchBits;
  ReaderBits bits;
  bits[{ACL_USER_OBJ, 0}] = (access.mode() >> 6U) & kReadAndSearchBits;
  bits[{ACL_GROUP_OBJ, 0}] = mask_bits;
  bits[{ACL_OTHER, 0}] = access.mode() & kReadAndSearchBits;
  // Linux ignores an ACL whose mask is empty.
  if (const std::optional<PosixAcl> acl = PosixAcl::find_in(access);
      acl && (access.mode() & S_IRWXG) != 0) {
    for (const AclEntry& entry : acl->get_entries()) {
      if (entry.tag == ACL_USER || entry.tag == ACL_GROUP || entry.tag == ACL_GROUP_OBJ) {
        bits[{entry.tag, entry.tag == ACL_GROUP_OBJ ? 0 : entry.id}] =
            entry.permission_bits & mask_bits;
      }
    }
  }
  return bits;
}

bool may_admit_new_reader(const proto::Access& current, const proto::Access& access) {
  const ReaderBits old_bits = get_reader_bits(current);
  const ReaderBits new_bits = get_reader_bits(access);
  uint32_t public_bits = kReadAndSearchBits;
  // The users of a removed entry, or of a former owner or group, fall under any other entry.
  uint32_t displaced_bits = kReadAndSearchBits;
  const bool has_same_owners =
      current.user_id() == access.user_id() && current.group_id() == access.group_id();
  for (const auto& [key, bits] : old_bits) {
    public_bits &= bits;
    if (!has_same_owners || !new_bits.contains(key)) {
      displaced_bits &= bits;
    }
  }
  return std::ranges::any_of(new_bits, [&](const auto& entry) {
    const auto old_entry = old_bits.find(entry.first);
    const uint32_t held_bits =
        old_entry == old_bits.end() ? public_bits : old_entry->second & displaced_bits;
    return (entry.second & ~held_bits) != 0;
  });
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
  if (!may_admit_new_reader(current, access)) {
    return std::nullopt;
  }
  if (!have_same_principals(current, access)) {
    proto::Access restricted = restrict_to_root(access);
    restricted.set_user_id(current.user_id() == access.user_id() ? access.user_id() : 0);
    return restricted;
  }
  proto::Access interim = access;
  interim.set_mode((access.mode() & (current.mode() | ~uint32_t{ACCESSPERMS})) |
                   (current.mode() & S_ISVTX));
  return interim;
}

}  // namespace epochfs::tree_import
