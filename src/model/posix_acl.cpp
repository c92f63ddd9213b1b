#include "model/posix_acl.h"

#include <endian.h>
#include <linux/posix_acl_xattr.h>

#include <algorithm>
#include <bit>
#include <cstring>

namespace epochfs {
namespace {

constexpr uint32_t kAllPermissionBits = ACL_READ | ACL_WRITE | ACL_EXECUTE;
constexpr uint32_t kModePermissionMask = 0777;
constexpr uint32_t kOwnerShift = 6;
constexpr uint32_t kGroupShift = 3;
constexpr size_t kMinimalEntryCount = 3;

// Tags are single bits, in the order in which entries must appear.
bool is_well_formed(const std::vector<AclEntry>& entries) {
  constexpr uint32_t kNamedTags = ACL_USER | ACL_GROUP;
  constexpr uint32_t kRequiredTags = ACL_USER_OBJ | ACL_GROUP_OBJ | ACL_OTHER;
  uint32_t seen_tags = 0;
  for (const AclEntry& entry : entries) {
    if (!std::has_single_bit(entry.tag) || entry.tag > ACL_OTHER || seen_tags >= 2U * entry.tag ||
        (seen_tags & entry.tag & ~kNamedTags) != 0 || entry.permission_bits > kAllPermissionBits) {
      return false;
    }
    seen_tags |= entry.tag;
  }
  return (seen_tags & kRequiredTags) == kRequiredTags &&
         ((seen_tags & kNamedTags) == 0 || (seen_tags & ACL_MASK) != 0);
}

proto::ExtendedAttribute make_attribute(std::string_view name, const PosixAcl& acl) {
  proto::ExtendedAttribute attribute;
  attribute.set_name(std::string(name));
  attribute.set_value(acl.encode_value());
  return attribute;
}

}  // namespace

Result<PosixAcl> PosixAcl::decode_value(std::string_view value) {
  posix_acl_xattr_header header{};
  posix_acl_xattr_entry entry{};
  std::vector<AclEntry> entries;
  if (value.size() % sizeof(entry) == sizeof(header)) {
    std::memcpy(&header, value.data(), sizeof(header));
    for (size_t offset = sizeof(header); offset < value.size(); offset += sizeof(entry)) {
      std::memcpy(&entry, value.data() + offset, sizeof(entry));
      entries.push_back({le16toh(entry.e_tag), le16toh(entry.e_perm), le32toh(entry.e_id)});
    }
  }
  if (le32toh(header.a_version) != POSIX_ACL_XATTR_VERSION || !is_well_formed(entries)) {
    return make_error(std::errc::invalid_argument, "ACL of size_bytes={} is malformed",
                      value.size());
  }
  return PosixAcl(std::move(entries));
}

std::optional<PosixAcl> PosixAcl::find_in(const proto::Access& access, std::string_view name) {
  if (const proto::ExtendedAttribute* attribute = find_extended_attribute(access, name)) {
    if (Result<PosixAcl> acl = decode_value(attribute->value())) {
      return std::move(*acl);
    }
  }
  return std::nullopt;
}

std::string PosixAcl::encode_value() const {
  std::string value;
  const auto append_struct = [&](const auto& fields) {
    value.append(reinterpret_cast<const char*>(&fields), sizeof(fields));
  };
  append_struct(posix_acl_xattr_header{htole32(POSIX_ACL_XATTR_VERSION)});
  for (const AclEntry& entry : entries_) {
    append_struct(posix_acl_xattr_entry{htole16(entry.tag), htole16(entry.permission_bits),
                                        htole32(entry.id)});
  }
  return value;
}

bool PosixAcl::is_extended() const { return entries_.size() > kMinimalEntryCount; }

// The entry before the last is the mask, or the owning group if there is no mask.
uint32_t PosixAcl::get_mode_bits() const {
  return entries_.front().permission_bits << kOwnerShift |
         entries_.end()[-2].permission_bits << kGroupShift | entries_.back().permission_bits;
}

void PosixAcl::set_mode_bits(uint32_t mode) {
  entries_.front().permission_bits = (mode >> kOwnerShift) & kAllPermissionBits;
  entries_.end()[-2].permission_bits = (mode >> kGroupShift) & kAllPermissionBits;
  entries_.back().permission_bits = mode & kAllPermissionBits;
}

int get_extended_attribute_index(const proto::Access& access, std::string_view name) {
  const auto& attributes = access.extended_attributes();
  const auto attribute =
      std::lower_bound(attributes.begin(), attributes.end(), name,
                       [](const proto::ExtendedAttribute& left, std::string_view right) {
                         return left.name() < right;
                       });
  return static_cast<int>(attribute - attributes.begin());
}

const proto::ExtendedAttribute* find_extended_attribute(const proto::Access& access,
                                                        std::string_view name) {
  const auto& attributes = access.extended_attributes();
  const int index = get_extended_attribute_index(access, name);
  return index < attributes.size() && attributes[index].name() == name ? &attributes[index]
                                                                       : nullptr;
}

bool is_access_granted(const proto::Access& access, uint32_t user_id,
                       absl::FunctionRef<bool(uint32_t)> is_group_member,
                       uint32_t permission_bits) {
  const auto covers_request = [&](uint32_t bits) {
    return (bits & permission_bits) == permission_bits;
  };
  if (access.user_id() == user_id) {
    return covers_request(access.mode() >> kOwnerShift);
  }
  const uint32_t mask_bits = (access.mode() >> kGroupShift) & kAllPermissionBits;
  const bool is_granted_to_others = covers_request(access.mode());
  // Like Linux, ignores the ACL if its mask is empty.
  const std::optional<PosixAcl> acl = mask_bits == 0 ? std::nullopt : PosixAcl::find_in(access);
  if (!acl) {
    const bool is_group_decisive =
        covers_request(mask_bits) != is_granted_to_others && is_group_member(access.group_id());
    return is_granted_to_others != is_group_decisive;
  }
  bool has_matching_group = false;
  for (const AclEntry& entry : acl->get_entries()) {
    const bool is_granted = covers_request(entry.permission_bits & mask_bits);
    if (entry.tag == ACL_USER && entry.id == user_id) {
      return is_granted;
    }
    if ((entry.tag == ACL_GROUP_OBJ && is_group_member(access.group_id())) ||
        (entry.tag == ACL_GROUP && is_group_member(entry.id))) {
      if (is_granted) {
        return true;
      }
      has_matching_group = true;
    }
  }
  return !has_matching_group && is_granted_to_others;
}

InitialPermissions derive_permissions(const proto::Access& parent, proto::FileType type,
                                      uint32_t mode, uint32_t umask) {
  if (type == proto::FILE_TYPE_SYMLINK) {
    return {.mode = mode};
  }
  const std::optional<PosixAcl> default_acl = PosixAcl::find_in(parent, kDefaultAclName);
  if (!default_acl) {
    return {.mode = mode & ~(umask & kModePermissionMask)};
  }
  InitialPermissions permissions{.mode =
                                     mode & (default_acl->get_mode_bits() | ~kModePermissionMask)};
  if (default_acl->is_extended()) {
    PosixAcl access_acl = *default_acl;
    access_acl.set_mode_bits(permissions.mode);
    permissions.acls.push_back(make_attribute(kAccessAclName, access_acl));
  }
  if (type == proto::FILE_TYPE_DIRECTORY) {
    permissions.acls.push_back(make_attribute(kDefaultAclName, *default_acl));
  }
  return permissions;
}

}  // namespace epochfs
