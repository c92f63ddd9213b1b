#include "model/credential_rights.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <functional>
#include <string_view>

#include "model/attribute_namespace.h"
#include "model/posix_acl.h"

namespace epochfs {
namespace {

constexpr std::errc kDenied = std::errc::operation_not_permitted;
constexpr uint32_t kSetIdBits = S_ISUID | S_ISGID;

bool is_trusted_name(std::string_view name) { return name.starts_with(kTrustedPrefix); }

bool is_user_name(std::string_view name) { return name.starts_with(kUserPrefix); }

// A value that was withheld from the client can only stay withheld.
bool has_same_value(const proto::ExtendedAttribute& before, const proto::ExtendedAttribute& after) {
  if (after.hidden_value_bytes() == 0) {
    return before.hidden_value_bytes() == 0 && before.value() == after.value();
  }
  return after.value().empty() &&
         after.hidden_value_bytes() == before.hidden_value_bytes() + before.value().size();
}

// Fails if an attribute that `is_protected` was added, removed or changed.
template <typename Predicate>
Result<void> check_attributes_kept(const proto::Access& before, const proto::Access& after,
                                   Predicate is_protected) {
  for (const proto::Access* access : {&before, &after}) {
    for (const proto::ExtendedAttribute& attribute : access->extended_attributes()) {
      const proto::ExtendedAttribute* old_attribute =
          find_extended_attribute(before, attribute.name());
      const proto::ExtendedAttribute* new_attribute =
          find_extended_attribute(after, attribute.name());
      const bool is_removed = new_attribute == nullptr;
      if ((is_removed || old_attribute == nullptr ||
           !has_same_value(*old_attribute, *new_attribute)) &&
          is_protected(attribute.name(), is_removed)) {
        return make_error(kDenied, "the credential may not change attribute name={:?}",
                          attribute.name());
      }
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

tl::unexpected<Error> make_write_error(const proto::Access& access) {
  return make_error(std::errc::permission_denied,
                    "the credential may not write to mode={:o} of user_id={}", access.mode(),
                    access.user_id());
}

}  // namespace

bool CredentialRights::is_owner(const proto::Access& access) const {
  return has_user(access.user_id());
}

bool CredentialRights::has_user(uint32_t user_id) const {
  return !is_restricted() || std::ranges::count(credential_.user_ids(), user_id) != 0;
}

bool CredentialRights::has_group(uint32_t group_id) const {
  return !is_restricted() || std::ranges::count(credential_.group_ids(), group_id) != 0;
}

bool CredentialRights::may_read(const proto::Access& access) const {
  return has_permissions(access, ACL_READ) ||
         (!is_directory(access) && has_permissions(access, ACL_EXECUTE));
}

bool CredentialRights::may_search(const proto::Access& access) const {
  return has_permissions(access, ACL_EXECUTE);
}

bool CredentialRights::may_write(const proto::Access& access) const {
  return has_permissions(access, ACL_WRITE);
}

uint32_t CredentialRights::get_foreign_set_id_bits(const proto::Access& access) const {
  return (is_owner(access) ? 0 : access.mode() & S_ISUID) |
         (runs_as_group(access) && !has_group(access.group_id()) ? uint32_t{S_ISGID} : 0);
}

bool CredentialRights::must_own_removed_child(const proto::Access& directory) const {
  return (directory.mode() & S_ISVTX) != 0 && !is_owner(directory);
}

Result<void> CredentialRights::authorize_entry_change(const proto::Access& directory) const {
  if (!has_permissions(directory, ACL_WRITE | ACL_EXECUTE)) {
    return make_write_error(directory);
  }
  return {};
}

Result<void> CredentialRights::authorize_update(const ObjectUpdate& update) const {
  if (!is_restricted()) {
    return {};
  }
  const proto::Access& after = update.after;
  RETURN_IF_ERROR(check_attributes_kept(
      update.before != nullptr ? *update.before : proto::Access::default_instance(), after,
      [this](std::string_view name, bool is_removed) {
        // A mount before format version 5 accepts the other attributes of security modules.
        return name == kCapabilityName
                   ? !is_removed
                   : is_trusted_name(name) || (name.starts_with(kSecurityPrefix) &&
                                               credential_.enforces_group_denials());
      }));
  RETURN_IF_ERROR(update.before == nullptr || is_owner(*update.before)
                      ? authorize_owner_update(update)
                      : authorize_non_owner_update(update));
  // A local write removes these privileges, so new code never runs with them.
  if (update.changes_data && (get_foreign_set_id_bits(after) != 0 ||
                              find_extended_attribute(after, kCapabilityName) != nullptr)) {
    return make_error(kDenied, "the credential may not write a privileged program with mode={:o}",
                      after.mode());
  }
  return {};
}

Result<void> CredentialRights::authorize_link(const proto::Access& access) const {
  if (!is_owner(access) &&
      (access.type() != proto::FILE_TYPE_REGULAR || (access.mode() & S_ISUID) != 0 ||
       runs_as_group(access) || !has_permissions(access, ACL_READ | ACL_WRITE))) {
    return make_error(kDenied, "the credential may not link to mode={:o} of user_id={}",
                      access.mode(), access.user_id());
  }
  return {};
}

Result<void> CredentialRights::authorize_move(const proto::Access& access) const {
  if (is_directory(access) && !may_write(access)) {
    return make_write_error(access);
  }
  return {};
}

void CredentialRights::hide_attribute_values(proto::Access& access) const {
  if (!is_restricted() || access.extended_attributes().empty()) {
    return;
  }
  const bool is_readable = has_permissions(access, ACL_READ);
  for (proto::ExtendedAttribute& attribute : *access.mutable_extended_attributes()) {
    if (is_trusted_name(attribute.name()) || (is_user_name(attribute.name()) && !is_readable)) {
      attribute.set_hidden_value_bytes(static_cast<uint32_t>(attribute.value().size()));
      attribute.clear_value();
    }
  }
}

bool CredentialRights::has_permissions(const proto::Access& access,
                                       uint32_t permission_bits) const {
  if (is_owner(access)) {
    return true;
  }
  const auto is_granted = [&](uint32_t user_id) {
    return is_access_granted(access, user_id, std::bind_front(&CredentialRights::has_group, this),
                             permission_bits) ||
           (!credential_.enforces_group_denials() &&
            is_access_granted(access, user_id, [](uint32_t) { return false; }, permission_bits));
  };
  const auto& user_ids = credential_.user_ids();
  // Only an ACL distinguishes between users who are not the owner.
  return find_extended_attribute(access, kAccessAclName) != nullptr
             ? std::ranges::any_of(user_ids, is_granted)
             : !user_ids.empty() && is_granted(user_ids[0]);
}

Result<void> CredentialRights::authorize_owner_update(const ObjectUpdate& update) const {
  const proto::Access* before = update.before;
  const proto::Access& after = update.after;
  if (!is_owner(after)) {
    return make_error(kDenied, "user_id={} is not in the credential", after.user_id());
  }
  // Any user may create the character device 0:0, a whiteout. A mount before format version 5 also
  // accepts that block device.
  if (before == nullptr &&
      (after.device_number() != 0 ||
       (after.type() == proto::FILE_TYPE_BLOCK_DEVICE && credential_.enforces_group_denials()))) {
    return make_error(kDenied, "the credential may not create device_number={}",
                      after.device_number());
  }
  // A new object may inherit another group, which the caller checks against its directory.
  const bool needs_group = before == nullptr
                               ? runs_as_group(after)
                               : after.group_id() != before->group_id() ||
                                     (after.mode() & ~before->mode() & S_ISGID) != 0 ||
                                     (runs_as_group(after) && !runs_as_group(*before));
  if (needs_group && !has_group(after.group_id())) {
    return make_error(kDenied, "group_id={} is not in the credential", after.group_id());
  }
  return {};
}

Result<void> CredentialRights::authorize_non_owner_update(const ObjectUpdate& update) const {
  const proto::Access& before = *update.before;
  const proto::Access& after = update.after;
  const bool is_writable = may_write(before);
  if (!is_writable && (update.changes_data || update.changes_times)) {
    return make_write_error(before);
  }
  const uint32_t clearable_bits = is_writable && !is_directory(before) ? kSetIdBits : 0;
  if (after.user_id() != before.user_id() || after.group_id() != before.group_id() ||
      ((after.mode() ^ before.mode()) & ~(before.mode() & clearable_bits)) != 0) {
    return make_error(kDenied, "only user_id={} may change the mode or the group",
                      before.user_id());
  }
  return check_attributes_kept(before, after, [&](std::string_view name, bool) {
    return !is_writable || is_sticky_directory(before) ||
           !(is_user_name(name) || name == kCapabilityName);
  });
}

bool is_set_group_id_directory(const proto::Access& access) {
  return is_directory(access) && (access.mode() & S_ISGID) != 0;
}

bool is_sticky_directory(const proto::Access& access) {
  return is_directory(access) && (access.mode() & S_ISVTX) != 0;
}

bool is_value_hidden(const proto::Access& access, std::string_view name) {
  const proto::ExtendedAttribute* attribute = find_extended_attribute(access, name);
  return attribute != nullptr && attribute->hidden_value_bytes() != 0;
}

Result<void> check_hidden_values(const proto::Access& stored, const proto::Access& changed) {
  for (const proto::ExtendedAttribute& attribute : changed.extended_attributes()) {
    if (attribute.hidden_value_bytes() == 0) {
      continue;
    }
    const proto::ExtendedAttribute* original = find_extended_attribute(stored, attribute.name());
    if (original == nullptr || !has_same_value(*original, attribute)) {
      return make_error(std::errc::invalid_argument,
                        "attribute name={:?} has no stored value of hidden_value_bytes={}",
                        attribute.name(), attribute.hidden_value_bytes());
    }
  }
  return {};
}

void restore_hidden_values(const proto::Access& stored, proto::Access& changed) {
  for (proto::ExtendedAttribute& attribute : *changed.mutable_extended_attributes()) {
    if (attribute.hidden_value_bytes() != 0) {
      attribute = *find_extended_attribute(stored, attribute.name());
    }
  }
}

}  // namespace epochfs
