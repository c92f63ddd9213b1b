#include "server/participant/credential_rights.h"

#include <endian.h>
#include <fmt/format.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <string_view>

namespace epochfs {
namespace {

constexpr std::errc kDenied = std::errc::operation_not_permitted;
constexpr uint32_t kSetIdBits = S_ISUID | S_ISGID;
constexpr std::string_view kAclName = "system.posix_acl_access";
constexpr std::string_view kCapabilityName = "security.capability";

const proto::ExtendedAttribute* find_attribute(const proto::Access& access, std::string_view name) {
  const auto& attributes = access.extended_attributes();
  const auto attribute =
      std::lower_bound(attributes.begin(), attributes.end(), name,
                       [](const proto::ExtendedAttribute& left, std::string_view right) {
                         return left.name() < right;
                       });
  return attribute != attributes.end() && attribute->name() == name ? &*attribute : nullptr;
}

// Fails if `first` has an attribute that `is_protected` and that `second` lacks or has with another
// value.
template <typename Predicate>
Result<void> check_attributes_kept(const proto::Access& first, const proto::Access& second,
                                   Predicate is_protected) {
  for (const proto::ExtendedAttribute& attribute : first.extended_attributes()) {
    const proto::ExtendedAttribute* other = find_attribute(second, attribute.name());
    if (is_protected(attribute.name()) &&
        (other == nullptr || other->value() != attribute.value())) {
      return make_error(kDenied, "the credential may not change attribute name={:?}",
                        attribute.name());
    }
  }
  return {};
}

bool is_directory(const proto::Access& access) {
  return access.type() == proto::FILE_TYPE_DIRECTORY;
}

bool runs_as_group(const proto::Access& access) {
  return !is_directory(access) && (access.mode() & (S_ISGID | S_IXGRP)) == (S_ISGID | S_IXGRP);
}

bool changes_data(const proto::Object& record, const proto::ObjectChange& change) {
  return !change.writes().empty() || change.has_truncation_offset() ||
         change.status().size_bytes() != record.status().size_bytes();
}

const proto::Access& get_resulting_access(const proto::Object& record,
                                          const proto::ObjectChange& change) {
  return change.has_access() ? change.access() : record.access();
}

}  // namespace

bool CredentialRights::may_read(const proto::Access& access) const {
  const uint32_t sufficient_bits = is_directory(access) ? ACL_READ : ACL_READ | ACL_EXECUTE;
  return (get_permission_bits(access) & sufficient_bits) != 0;
}

bool CredentialRights::may_search(const proto::Access& access) const {
  return (get_permission_bits(access) & ACL_EXECUTE) != 0;
}

bool CredentialRights::may_write(const proto::Access& access) const {
  return (get_permission_bits(access) & ACL_WRITE) != 0 &&
         (!is_directory(access) || may_search(access));
}

Result<void> CredentialRights::authorize_change(const proto::Object& record,
                                                const proto::ObjectChange& change) const {
  if (credential_.may_act_as_root()) {
    return {};
  }
  const proto::Access& after = get_resulting_access(record, change);
  RETURN_IF_ERROR(check_attributes_kept(after, record.access(), [](std::string_view name) {
    return name.starts_with("trusted.") || name == kCapabilityName;
  }));
  // A local write removes these privileges, so new code never runs with them.
  if (changes_data(record, change) &&
      (((after.mode() & S_ISUID) != 0 && !has_user(after.user_id())) ||
       (runs_as_group(after) && !has_group(after.group_id())) ||
       find_attribute(after, kCapabilityName) != nullptr)) {
    return make_error(kDenied, "the credential may not write a privileged program with mode={:o}",
                      after.mode());
  }
  const bool is_owner = !change.has_expected_version() || has_user(record.access().user_id());
  return is_owner ? authorize_owner_change(record, change)
                  : authorize_non_owner_change(record, change);
}

bool CredentialRights::has_user(uint32_t user_id) const {
  return std::ranges::count(credential_.user_ids(), user_id) != 0;
}

bool CredentialRights::has_group(uint32_t group_id) const {
  return std::ranges::count(credential_.group_ids(), group_id) != 0;
}

uint32_t CredentialRights::get_permission_bits(const proto::Access& access) const {
  if (credential_.may_act_as_root() || has_user(access.user_id())) {
    return S_IRWXO;
  }
  uint32_t group_class_bits = 0;
  if (const proto::ExtendedAttribute* acl = find_attribute(access, kAclName)) {
    const std::string_view value = acl->value();
    posix_acl_xattr_entry entry{};
    for (size_t offset = sizeof(posix_acl_xattr_header); offset + sizeof(entry) <= value.size();
         offset += sizeof(entry)) {
      std::memcpy(&entry, &value[offset], sizeof(entry));
      const uint16_t tag = le16toh(entry.e_tag);
      if ((tag == ACL_USER && has_user(le32toh(entry.e_id))) ||
          (tag == ACL_GROUP && has_group(le32toh(entry.e_id))) ||
          (tag == ACL_GROUP_OBJ && has_group(access.group_id()))) {
        group_class_bits |= le16toh(entry.e_perm);
      }
    }
  } else if (has_group(access.group_id())) {
    group_class_bits = S_IRWXO;
  }
  // The mode's group bits are the ACL's mask. A process may drop its groups and get the other bits.
  return ((group_class_bits & (access.mode() >> 3U)) | access.mode()) & S_IRWXO;
}

Result<void> CredentialRights::authorize_owner_change(const proto::Object& record,
                                                      const proto::ObjectChange& change) const {
  const proto::Access& before = record.access();
  const proto::Access& after = get_resulting_access(record, change);
  const bool is_new = !change.has_expected_version();
  if (!has_user(after.user_id())) {
    return make_error(kDenied, "user_id={} is not in the credential", after.user_id());
  }
  // A new object may have inherited any group from a set-group-ID directory that it has left since.
  if (!has_group(after.group_id()) && ((!is_new && after.group_id() != before.group_id()) ||
                                       (runs_as_group(after) && !runs_as_group(before)))) {
    return make_error(kDenied, "group_id={} is not in the credential", after.group_id());
  }
  if (is_new && after.device_number() != 0) {
    return make_error(kDenied, "the credential may not create device_number={}",
                      after.device_number());
  }
  return {};
}

Result<void> CredentialRights::authorize_non_owner_change(const proto::Object& record,
                                                          const proto::ObjectChange& change) const {
  const proto::Access& before = record.access();
  const proto::Access& after = get_resulting_access(record, change);
  const bool is_writable = may_write(before);
  const uint32_t clearable_bits = is_writable && !is_directory(before) ? kSetIdBits : 0;
  if (after.user_id() != before.user_id() || after.group_id() != before.group_id() ||
      ((after.mode() ^ before.mode()) & ~(before.mode() & clearable_bits)) != 0) {
    return make_error(kDenied, "only user_id={} may change the mode or the group",
                      before.user_id());
  }
  const auto is_protected = [&](std::string_view name) {
    return !is_writable || !(name.starts_with("user.") || name == kCapabilityName);
  };
  RETURN_IF_ERROR(check_attributes_kept(before, after, is_protected));
  RETURN_IF_ERROR(check_attributes_kept(after, before, is_protected));

  // Links are authorized by the entry changes that balance them.
  const bool is_directory_moved = is_directory(before) && !after.parent_ids().empty() &&
                                  !std::ranges::equal(before.parent_ids(), after.parent_ids());
  const proto::Status& status = change.status();
  if (!is_writable &&
      (is_directory_moved || changes_data(record, change) || !change.entries().empty() ||
       status.access_time_ns() != record.status().access_time_ns() ||
       status.modification_time_ns() != record.status().modification_time_ns())) {
    return make_error(std::errc::permission_denied,
                      "the credential may not write to mode={:o} of user_id={}", before.mode(),
                      before.user_id());
  }
  return {};
}

}  // namespace epochfs
