#include "client/operation/former_ancestors.h"

#include <absl/container/btree_set.h>
#include <linux/posix_acl.h>
#include <sys/stat.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "model/access_comparison.h"
#include "model/limits.h"
#include "model/posix_acl.h"

namespace epochfs::client {
namespace {

// Ignores the owner, whose credential has every permission.
bool is_searchable_by_all(const proto::Access& access) {
  if ((access.mode() & (S_IXGRP | S_IXOTH)) != (S_IXGRP | S_IXOTH)) {
    return false;
  }
  const std::optional<PosixAcl> acl = PosixAcl::find_in(access);
  return !acl || std::ranges::all_of(acl->get_entries(), [](const AclEntry& entry) {
    return entry.tag == ACL_USER_OBJ || (entry.permission_bits & ACL_EXECUTE) != 0;
  });
}

// An ACL with this many named entries fits into one extended attribute.
constexpr size_t kMaxSummaryEntryCount = 8000;
constexpr uint64_t kMaxSummaryBytes = 64 * kKiB;

// The ids that decide whether a process may search a directory.
struct SearchIds {
  absl::btree_set<uint32_t> user_ids;
  absl::btree_set<uint32_t> denied_user_ids;
  absl::btree_set<uint32_t> group_ids;  // Each admits all users but the denied ones.
  bool admits_others = false;           // The same.
};

SearchIds get_search_ids(const proto::Access& access) {
  SearchIds ids{.user_ids = {access.user_id()}, .admits_others = (access.mode() & S_IXOTH) != 0};
  const bool has_group_bit = (access.mode() & S_IXGRP) != 0;
  const PosixAcl acl = PosixAcl::find_in(access).value_or(PosixAcl({{ACL_GROUP_OBJ, ACL_EXECUTE}}));
  for (const AclEntry& entry : acl.get_entries()) {
    const bool is_granted = has_group_bit && (entry.permission_bits & ACL_EXECUTE) != 0;
    if (entry.tag == ACL_USER && entry.id != access.user_id()) {
      (is_granted ? ids.user_ids : ids.denied_user_ids).insert(entry.id);
    } else if (entry.tag == ACL_GROUP || entry.tag == ACL_GROUP_OBJ) {
      if (is_granted) {
        ids.group_ids.insert(entry.tag == ACL_GROUP ? entry.id : access.group_id());
      } else {
        ids.admits_others = false;  // Any user may be in that group.
      }
    }
  }
  return ids;
}

void intersect_search_ids(const SearchIds& other, SearchIds& common) {
  for (const auto member : {&SearchIds::user_ids, &SearchIds::group_ids}) {
    if (common.admits_others) {
      (common.*member).insert((other.*member).begin(), (other.*member).end());
    }
    if (!other.admits_others) {
      absl::erase_if(common.*member, [&](uint32_t id) { return !(other.*member).contains(id); });
    }
  }
  common.denied_user_ids.insert(other.denied_user_ids.begin(), other.denied_user_ids.end());
  common.admits_others = common.admits_others && other.admits_others;
}

// Returns a directory of `owner_id` that admits at most `ids`.
proto::Access make_summary(SearchIds ids, uint32_t owner_id) {
  absl::erase_if(ids.user_ids, [&](uint32_t id) { return ids.denied_user_ids.contains(id); });
  if (ids.denied_user_ids.size() > kMaxSummaryEntryCount) {
    ids = {.user_ids = std::move(ids.user_ids)};
  }
  std::vector<AclEntry> entries;
  const auto add_entries = [&](const auto& entry_ids, uint16_t tag, uint16_t permission_bits) {
    for (const uint32_t id : entry_ids) {
      if (entries.size() < kMaxSummaryEntryCount) {
        entries.push_back({tag, permission_bits, id});
      }
    }
  };
  add_entries(ids.denied_user_ids, ACL_USER, 0);
  add_entries(ids.group_ids, ACL_GROUP, ACL_EXECUTE);
  add_entries(ids.user_ids, ACL_USER, ACL_EXECUTE);
  const uint16_t other_bits = ids.admits_others ? ACL_EXECUTE : 0;
  entries.insert(
      entries.end(),
      {{ACL_USER_OBJ, 0}, {ACL_GROUP_OBJ, 0}, {ACL_MASK, ACL_EXECUTE}, {ACL_OTHER, other_bits}});
  std::ranges::sort(entries, {},
                    [](const AclEntry& entry) { return std::pair(entry.tag, entry.id); });
  const PosixAcl acl(std::move(entries));
  proto::Access summary;
  summary.set_type(proto::FILE_TYPE_DIRECTORY);
  summary.set_mode(acl.get_mode_bits());
  summary.set_user_id(owner_id);
  proto::ExtendedAttribute& attribute = *summary.add_extended_attributes();
  attribute.set_name(std::string(kAccessAclName));
  attribute.set_value(acl.encode_value());
  return summary;
}

// Replaces the last recorded ancestors, and those above `last_directory`, by one summary.
void summarize_ancestors(const ObjectCache& cache, const Inode& last_directory,
                         uint64_t total_bytes, proto::Access& orphan) {
  SearchIds common{.admits_others = true};
  auto& ancestors = *orphan.mutable_former_ancestors();
  while (total_bytes + kMaxSummaryBytes > kMaxFormerAncestorBytes ||
         ancestors.size() >= kMaxFormerAncestorCount) {
    intersect_search_ids(get_search_ids(*ancestors.rbegin()), common);
    total_bytes -= ancestors.rbegin()->ByteSizeLong();
    ancestors.RemoveLast();
  }
  for (const Inode* directory = &last_directory; directory != nullptr;
       directory = cache.find_inode(directory->get_parent_id())) {
    intersect_search_ids(get_search_ids(directory->access), common);
  }
  ancestors.Add(make_summary(std::move(common), orphan.user_id()));
}

}  // namespace

void record_former_ancestors(const ObjectCache& cache, const Inode& parent, proto::Access& orphan) {
  uint64_t total_bytes = 0;
  for (const Inode* directory = &parent; directory != nullptr;
       directory = cache.find_inode(directory->get_parent_id())) {
    const proto::Access& access = directory->access;
    const proto::ExtendedAttribute* acl = find_extended_attribute(access, kAccessAclName);
    if (is_searchable_by_all(access)) {
      continue;
    }
    // A credential has every permission on the directories of its users.
    const auto is_as_tight = [&](const proto::Access& other) {
      return other.user_id() == access.user_id() &&
             !grants_to_more_users(other, access, ACL_EXECUTE);
    };
    if (std::ranges::any_of(orphan.former_ancestors(), is_as_tight)) {
      continue;
    }
    proto::Access& ancestor = *orphan.add_former_ancestors();
    ancestor.set_type(proto::FILE_TYPE_DIRECTORY);
    ancestor.set_mode(access.mode());
    ancestor.set_user_id(access.user_id());
    ancestor.set_group_id(access.group_id());
    if (acl != nullptr) {
      *ancestor.add_extended_attributes() = *acl;
    }
    total_bytes += ancestor.ByteSizeLong();
    if (total_bytes > kMaxFormerAncestorBytes ||
        orphan.former_ancestors_size() > kMaxFormerAncestorCount) {
      summarize_ancestors(cache, *directory, total_bytes, orphan);
      return;
    }
  }
}

}  // namespace epochfs::client
