#include "model/access_comparison.h"

#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "model/posix_acl.h"

namespace epochfs {
namespace {

std::string_view get_acl_value(const proto::Access& access) {
  const proto::ExtendedAttribute* acl = find_extended_attribute(access, kAccessAclName);
  return acl != nullptr ? acl->value() : std::string_view();
}

// Whom an object grants one set of permission bits. An entry for the user decides alone. Otherwise
// one granting group suffices, and `is_granted_to_others` applies only without a matching group.
struct Grants {
  Grants(const proto::Access& access, uint32_t permission_bits) {
    const auto covers_request = [=](uint32_t bits) { return (permission_bits & ~bits) == 0; };
    const uint32_t mask_bits = (access.mode() & S_IRWXG) >> 3U;
    by_user[access.user_id()] = covers_request(access.mode() >> 6U);
    is_granted_to_others = covers_request(access.mode());
    const std::optional<PosixAcl> acl = mask_bits == 0 ? std::nullopt : PosixAcl::find_in(access);
    if (!acl) {
      by_group[access.group_id()] = covers_request(mask_bits);
      return;
    }
    for (const AclEntry& entry : acl->get_entries()) {
      const bool is_granted = covers_request(entry.permission_bits & mask_bits);
      if (entry.tag == ACL_USER) {
        by_user.emplace(entry.id, is_granted);
      } else if (entry.tag == ACL_GROUP || entry.tag == ACL_GROUP_OBJ) {
        by_group[entry.tag == ACL_GROUP ? entry.id : access.group_id()] |= is_granted;
      }
    }
  }

  // Whether a user without an entry can get `result`.
  [[nodiscard]] bool is_possible_result(bool result) const {
    return is_granted_to_others == result ||
           std::ranges::any_of(by_group, [=](const auto& entry) { return entry.second == result; });
  }
  [[nodiscard]] bool is_possible_result(bool result, uint32_t user_id) const {
    const auto entry = by_user.find(user_id);
    return entry == by_user.end() ? is_possible_result(result) : entry->second == result;
  }

  std::map<uint32_t, bool> by_user;
  std::map<uint32_t, bool> by_group;
  bool is_granted_to_others = false;
};

}  // namespace

bool grants_to_more_users(const proto::Access& access, const proto::Access& other,
                          uint32_t permission_bits) {
  if (access.mode() == other.mode() && access.user_id() == other.user_id() &&
      access.group_id() == other.group_id() && get_acl_value(access) == get_acl_value(other)) {
    return false;
  }
  const Grants grants(access, permission_bits);
  const Grants other_grants(other, permission_bits);
  const auto is_user_added = [&](const auto& entry) {
    return grants.is_possible_result(true, entry.first) &&
           other_grants.is_possible_result(false, entry.first);
  };
  if (std::ranges::any_of(grants.by_user, is_user_added) ||
      std::ranges::any_of(other_grants.by_user, is_user_added)) {
    return true;
  }
  const auto is_group_added = [&](const auto& entry) {
    const auto other_entry = other_grants.by_group.find(entry.first);
    return entry.second && (other_entry == other_grants.by_group.end() || !other_entry->second);
  };
  if (other_grants.is_possible_result(false) &&
      std::ranges::any_of(grants.by_group, is_group_added)) {
    return true;
  }
  const auto is_denial_removed = [&](const auto& other_entry) {
    return !other_entry.second && !grants.by_group.contains(other_entry.first);
  };
  return grants.is_granted_to_others &&
         (!other_grants.is_granted_to_others ||
          std::ranges::any_of(other_grants.by_group, is_denial_removed));
}

}  // namespace epochfs
