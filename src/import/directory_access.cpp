#include "import/directory_access.h"

#include <linux/posix_acl.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "client/operation/extended_attributes.h"
#include "model/posix_acl.h"

namespace epochfs::tree_import {
namespace {

constexpr uint32_t kReadAndSearchBits = ACL_READ | ACL_EXECUTE;

// The effective permission bits of each ACL entry, by its tag and id.
using EntryBits = std::map<std::pair<uint16_t, uint32_t>, uint32_t>;

std::string_view get_access_acl(const proto::Access& access) {
  const proto::ExtendedAttribute* attribute = find_extended_attribute(access, kAccessAclName);
  return attribute == nullptr ? std::string_view() : attribute->value();
}

EntryBits get_entry_bits(const proto::Access& access, uint32_t selected_bits) {
  const uint32_t mask_bits = (access.mode() >> 3U) & selected_bits;
  EntryBits bits;
  bits[{ACL_USER_OBJ, 0}] = (access.mode() >> 6U) & selected_bits;
  bits[{ACL_GROUP_OBJ, 0}] = mask_bits;
  bits[{ACL_OTHER, 0}] = access.mode() & selected_bits;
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
  const EntryBits old_bits = get_entry_bits(current, kReadAndSearchBits);
  const EntryBits new_bits = get_entry_bits(access, kReadAndSearchBits);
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

using BitsById = std::map<uint32_t, uint16_t>;

// The effective permission bits of each principal that a mode and an ACL name.
struct PrincipalBits {
  explicit PrincipalBits(const proto::Access& access) : other_bits(access.mode() & S_IRWXO) {
    for (const auto& [key, bits] : get_entry_bits(access, S_IRWXO)) {
      const auto [tag, id] = key;
      if (tag == ACL_USER_OBJ || tag == ACL_USER) {
        users.emplace(tag == ACL_USER ? id : access.user_id(), bits);
      } else if (tag != ACL_OTHER) {
        uint16_t& group_bits = groups[tag == ACL_GROUP ? id : access.group_id()];
        group_bits = std::max<uint16_t>(group_bits, bits);
      }
    }
    for (const auto& [group_id, bits] : groups) {
      min_bits &= bits;
    }
  }

  BitsById users;
  BitsById groups;
  uint16_t other_bits;
  uint16_t min_bits = other_bits;  // Of a user who is not in `users`, whatever its groups.
};

// An id that one side lacks has that side's `min_bits`.
BitsById intersect_bits(const PrincipalBits& left, const PrincipalBits& right,
                        BitsById PrincipalBits::* member) {
  BitsById result;
  for (const auto& [side, other_side] : {std::pair(&left, &right), std::pair(&right, &left)}) {
    const BitsById& other_bits = other_side->*member;
    for (const auto& [id, bits] : side->*member) {
      result[id] = bits & (other_bits.contains(id) ? other_bits.at(id) : other_side->min_bits);
    }
  }
  return result;
}

// Returns an ACL for the owner and group of `interim` that grants no more than either side.
PosixAcl intersect_acls(const PrincipalBits& left, const PrincipalBits& right,
                        const proto::Access& interim) {
  BitsById users = intersect_bits(left, right, &PrincipalBits::users);
  BitsById groups = intersect_bits(left, right, &PrincipalBits::groups);
  const uint16_t other_bits = left.other_bits & right.other_bits;
  uint16_t max_bits = other_bits;
  for (const auto& [group_id, bits] : groups) {
    max_bits |= bits;
  }
  // Without an entry, a user keeps what its groups have.
  const auto needs_no_entry = [&](uint32_t user_id, const auto& side, const auto& other_side) {
    return !other_side.users.contains(user_id) && (side.users.at(user_id) & max_bits) == max_bits;
  };
  std::vector<AclEntry> entries{{ACL_USER_OBJ, users[interim.user_id()]}};
  for (const auto& [user_id, bits] : users) {
    if (user_id != interim.user_id() && !needs_no_entry(user_id, left, right) &&
        !needs_no_entry(user_id, right, left)) {
      entries.push_back({ACL_USER, bits, user_id});
    }
  }
  entries.push_back({ACL_GROUP_OBJ, groups.at(interim.group_id())});
  for (const auto& [group_id, bits] : groups) {
    if (group_id != interim.group_id() && (bits != 0 || other_bits != 0)) {
      entries.push_back({ACL_GROUP, bits, group_id});
    }
  }
  if (entries.size() > 2) {
    uint16_t mask_bits = ACL_EXECUTE;  // An empty mask would disable the entries that deny.
    for (const AclEntry& entry : std::span(entries).subspan(1)) {
      mask_bits |= entry.permission_bits;
    }
    entries.push_back({ACL_MASK, mask_bits});
  }
  entries.push_back({ACL_OTHER, other_bits});
  return PosixAcl(std::move(entries));
}

}  // namespace

bool have_same_permissions(const proto::Access& left, const proto::Access& right) {
  return left.user_id() == right.user_id() && left.group_id() == right.group_id() &&
         left.mode() == right.mode() && get_access_acl(left) == get_access_acl(right);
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
  proto::Access restricted = restrict_to_root(access);
  restricted.set_user_id(current.user_id() == access.user_id() ? access.user_id() : 0);
  restricted.set_mode(restricted.mode() | (current.mode() & S_ISVTX));
  const PosixAcl acl = intersect_acls(PrincipalBits(current), PrincipalBits(access), restricted);
  proto::Access interim = restricted;
  interim.set_mode((interim.mode() & ~uint32_t{ACCESSPERMS}) | acl.get_mode_bits());
  if (acl.is_extended() &&
      !client::change_extended_attribute({kAccessAclName, acl.encode_value()}, interim)) {
    return restricted;  // The entries of both ACLs exceed the size limit.
  }
  return interim;
}

}  // namespace epochfs::tree_import
