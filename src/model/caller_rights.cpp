#include "model/caller_rights.h"

#include <sys/stat.h>

#include <algorithm>
#include <functional>

#include "model/attribute_namespace.h"
#include "model/credential_rights.h"
#include "model/posix_acl.h"

namespace epochfs {
namespace {

uint32_t get_required_permissions(const proto::Object& source) {
  if (source.access().type() == proto::FILE_TYPE_DIRECTORY) {
    return source.status().entry_count() == 0 ? ACL_READ : ACL_READ | ACL_EXECUTE;
  }
  return source.access().type() == proto::FILE_TYPE_REGULAR ? ACL_READ : 0;
}

bool needs_root(const proto::ExtendedAttribute& attribute) {
  return !attribute.name().starts_with(kUserPrefix) && attribute.name() != kAccessAclName &&
         attribute.name() != kDefaultAclName;
}

}  // namespace

Result<proto::Caller> limit_caller(const proto::Caller& caller,
                                   const proto::Credential& credential) {
  const CredentialRights rights(credential);
  proto::Caller limited;
  limited.set_user_id(caller.user_id());
  auto& group_ids = *limited.mutable_supplementary_group_ids();
  group_ids.Add(caller.group_id());
  group_ids.MergeFrom(caller.supplementary_group_ids());
  group_ids.erase(std::remove_if(group_ids.begin(), group_ids.end(),
                                 [&](uint32_t group_id) { return !rights.has_group(group_id); }),
                  group_ids.end());
  if (group_ids.empty() || (rights.is_restricted() &&
                            std::ranges::count(credential.user_ids(), caller.user_id()) == 0)) {
    return make_error(std::errc::permission_denied,
                      "the mount's credential lacks user_id={}, or all of its groups",
                      caller.user_id());
  }
  limited.set_group_id(group_ids[0]);
  return limited;
}

bool CallerRights::has_group(uint32_t group_id) const {
  return std::ranges::count(caller_.supplementary_group_ids(), group_id) != 0;
}

bool CallerRights::has_permissions(const proto::Access& access, uint32_t permission_bits) const {
  return is_root_ ||
         is_access_granted(access, caller_.user_id(),
                           std::bind_front(&CallerRights::has_group, this), permission_bits);
}

Result<void> CallerRights::authorize_entry_change(const proto::Access& directory) const {
  if (!has_permissions(directory, ACL_WRITE | ACL_EXECUTE)) {
    return make_error(std::errc::permission_denied,
                      "permission denied: user_id={} may not change the parent directory",
                      caller_.user_id());
  }
  return {};
}

Result<void> CallerRights::authorize_removal(const proto::Access& directory,
                                             const proto::Access& child) const {
  RETURN_IF_ERROR(authorize_entry_change(directory));
  if (!is_root_ && (directory.mode() & S_ISVTX) != 0 && directory.user_id() != caller_.user_id() &&
      child.user_id() != caller_.user_id()) {
    return make_error(std::errc::operation_not_permitted,
                      "permission denied: only its owner may remove it from a sticky directory");
  }
  return {};
}

Result<void> CallerRights::derive_copy(const proto::Access& destination_parent,
                                       proto::Object& source) const {
  if (is_root_) {
    return {};
  }
  proto::Access& access = *source.mutable_access();
  if (const uint32_t bits = get_required_permissions(source);
      bits != 0 && !has_permissions(access, bits)) {
    return make_error(std::errc::permission_denied, "permission denied: user_id={} may not read it",
                      caller_.user_id());
  }
  if (access.type() == proto::FILE_TYPE_BLOCK_DEVICE || access.device_number() != 0) {
    return make_error(std::errc::operation_not_permitted, "only root may create a device");
  }
  const bool keeps_group = has_group(access.group_id());
  const uint32_t default_group_id = is_set_group_id_directory(destination_parent)
                                        ? destination_parent.group_id()
                                        : caller_.group_id();
  if (access.user_id() != caller_.user_id() || !keeps_group) {
    access.set_mode(access.mode() & ACCESSPERMS);
  }
  access.set_user_id(caller_.user_id());
  access.set_group_id(keeps_group ? access.group_id() : default_group_id);
  auto& attributes = *access.mutable_extended_attributes();
  attributes.erase(std::remove_if(attributes.begin(), attributes.end(), needs_root),
                   attributes.end());
  return {};
}

}  // namespace epochfs
