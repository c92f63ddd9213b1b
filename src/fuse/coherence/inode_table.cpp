#include "fuse/coherence/inode_table.h"

#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "model/posix_acl.h"
#include "model/range_map.h"

namespace epochfs::fuse {
namespace {

// The sweep visits names twice as fast as they are inserted.
constexpr uint32_t kInsertionsPerSweep = 128;
constexpr uint32_t kNamesPerSweep = 2 * kInsertionsPerSweep;
constexpr size_t kMaxPackedNameCount = 64;

uint64_t get_filter_bits(uint64_t size_bytes) {
  const uint64_t hash = (size_bytes + 1) * 0x9e3779b97f4a7c15;  // Fibonacci hashing.
  return uint64_t{1} << (hash >> 58U) | uint64_t{1} << ((hash >> 52U) % 64);
}

}  // namespace

void KernelInode::record_former_size(uint64_t size_bytes) {
  former_size_filter |= get_filter_bits(size_bytes);
}

bool KernelInode::may_append_at(uint64_t offset) const {
  return offset == reported.size_bytes || (get_filter_bits(offset) & ~former_size_filter) == 0;
}

bool KernelInode::is_recent_size(uint64_t offset) const {
  return offset == reported.size_bytes ||
         ((outdated_sizes.end != 0 || !is_size_confirmed || former_size_filter == UINT64_MAX) &&
          may_append_at(offset));
}

bool KernelInode::may_append_over_data() const {
  return former_size_filter == UINT64_MAX ||
         (former_size_filter != 0 &&
          (outdated_sizes.end == 0 ? has_shrunk : outdated_sizes.begin <= reported.size_bytes));
}

uint32_t hash_acl(const proto::Access& access) {
  const proto::ExtendedAttribute* acl = find_extended_attribute(access, kAccessAclName);
  return acl == nullptr ? 0 : static_cast<uint32_t>(std::hash<std::string>()(acl->value()));
}

InodeTable::InodeTable(uint64_t max_name_count)
    : max_name_count_(max_name_count), inodes_(max_name_count) {
  add_lookup(kRootInodeId, /*is_directory=*/true);
}

KernelInode* InodeTable::find_inode(InodeId inode_id) { return inodes_.find_value(inode_id); }

KernelInode& InodeTable::add_lookup(InodeId inode_id, bool is_directory) {
  KernelInode* inode = find_inode(inode_id);
  if (inode == nullptr) {
    inode = &inodes_.add_value(inode_id);
    inode->is_directory = is_directory;
  }
  ++inode->lookup_count;
  return *inode;
}

bool InodeTable::drop_lookups(InodeId inode_id, uint64_t count) {
  KernelInode* inode = find_inode(inode_id);
  if (inode == nullptr || inode_id == kRootInodeId) {
    return false;
  }
  if (inode->lookup_count > count) {
    inode->lookup_count -= count;
    return false;
  }
  inodes_.erase_value(inode_id);
  aliases_.erase(inode_id);
  recalled_ancestors_.forget_directory(inode_id);
  return true;
}

std::vector<InodeId> InodeTable::list_inodes(const KeyRange& range) const {
  std::vector<InodeId> inode_ids;
  inodes_.visit_ids(range, [&](InodeId inode_id) { inode_ids.push_back(inode_id); });
  return inode_ids;
}

bool InodeTable::is_packing_due() const { return inodes_.is_packing_due(); }

void InodeTable::pack_idle_inodes() {
  // Each rewrite of a page would copy the keys of a file with very many links.
  inodes_.pack_idle_values(
      [](const KernelInode& inode) { return inode.name_keys.size() <= kMaxPackedNameCount; });
}

void InodeTable::record_name(InodeId parent_id, std::string_view name, InodeId child_id,
                             bool is_valid, bool is_placeholder) {
  const client::EntryName entry_name = client::make_entry_name(name);
  const Key key{parent_id, entry_name.position};
  if (KernelInode* child = child_id == 0 ? nullptr : find_inode(child_id)) {
    auto& keys = child->name_keys;
    if (keys.size() == keys.capacity()) {
      const auto is_unneeded = [&](const Key& other) {
        return other == key || !names_.has_key(other);
      };
      keys.erase(std::remove_if(keys.begin(), keys.end(), is_unneeded), keys.end());
    }
    keys.push_back(key);
    if (child->is_directory) {
      aliases_[child_id] = {parent_id, std::string(name)};
    }
  }
  CachedName record{.child_id = child_id,
                    .is_valid = is_valid,
                    .has_uncached_reply = !is_valid && !is_placeholder};
  if (const std::optional<CachedName> cached = names_.find_name(parent_id, entry_name)) {
    record.is_valid |= cached->is_valid;  // Concurrent replies take effect in any order.
    record.has_uncached_reply |= is_placeholder && cached->has_uncached_reply;
    names_.exchange_name(parent_id, entry_name, record);
  } else if (child_id != 0 || is_valid) {
    names_.exchange_name(parent_id, entry_name, record);
    if (++insertions_since_sweep_ == kInsertionsPerSweep) {
      insertions_since_sweep_ = 0;
      sweep_names();
      sweep_directories();
    }
  }
}

InodeId InodeTable::remove_name(InodeId parent_id, std::string_view name) {
  return names_.exchange_name(parent_id, client::make_entry_name(name), std::nullopt)
      .value_or(CachedName{})
      .child_id;
}

std::pair<InodeId, InodeId> InodeTable::move_name(InodeId source_parent_id,
                                                  std::string_view source_name,
                                                  InodeId target_parent_id,
                                                  std::string_view target_name, bool is_exchange) {
  const std::optional<CachedName> source =
      names_.exchange_name(source_parent_id, client::make_entry_name(source_name), std::nullopt);
  const std::optional<CachedName> target =
      names_.exchange_name(target_parent_id, client::make_entry_name(target_name), std::nullopt);
  if (source) {
    record_name(target_parent_id, target_name, source->child_id, source->is_valid);
  }
  if (target && is_exchange) {
    record_name(source_parent_id, source_name, target->child_id, target->is_valid);
  }
  return {source ? source->child_id : 0, target ? target->child_id : 0};
}

std::optional<InodeId> InodeTable::find_child(InodeId parent_id, std::string_view name) {
  const std::optional<CachedName> cached =
      names_.find_name(parent_id, client::make_entry_name(name));
  if (!cached || !cached->is_valid) {
    return std::nullopt;
  }
  return cached->child_id;
}

bool InodeTable::has_other_parent(InodeId inode_id, InodeId parent_id) const {
  const auto alias = aliases_.find(inode_id);
  return alias != aliases_.end() &&
         (alias->second.parent_id != parent_id || alias->second.is_parent_unknown);
}

bool InodeTable::has_alias(InodeId directory_id, InodeId parent_id, std::string_view name) const {
  const auto alias = aliases_.find(directory_id);
  return alias != aliases_.end() && alias->second.parent_id == parent_id &&
         alias->second.name == name;
}

bool InodeTable::has_name_in_subtree(InodeId directory_id, const std::set<std::string>& names) {
  bool is_found = false;
  std::vector pending_ids{directory_id};
  const auto visit_name = [&](InodeId parent_id, std::string_view name, const auto& cached) {
    is_found |= inodes_.has_value(cached->child_id) && names.contains(std::string(name));
    if (cached->child_id != directory_id && has_alias(cached->child_id, parent_id, name)) {
      pending_ids.push_back(cached->child_id);
    }
  };
  for (size_t index = 0; index < pending_ids.size() && !is_found && !names.empty(); ++index) {
    names_.update_names(make_object_range(pending_ids[index]), visit_name);
  }
  return is_found;
}

InodeId InodeTable::get_dentry_child(InodeId parent_id, std::string_view name) {
  const std::optional<CachedName> cached =
      names_.find_name(parent_id, client::make_entry_name(name));
  return cached && find_inode(cached->child_id) != nullptr ? cached->child_id : 0;
}

void InodeTable::mark_parent_unknown(InodeId directory_id) {
  if (const auto alias = aliases_.find(directory_id); alias != aliases_.end()) {
    alias->second.is_parent_unknown = true;
  }
}

absl::btree_set<InodeId> InodeTable::list_subtree_directories(InodeId top_id) const {
  absl::btree_set<InodeId> directory_ids{top_id};
  for (const auto& [directory_id, alias] : aliases_) {
    if (std::ranges::count(list_path_ids(alias.parent_id), top_id) != 0) {
      directory_ids.insert(directory_id);
    }
  }
  return directory_ids;
}

NamesByDirectory InodeTable::list_aliases(const absl::btree_set<InodeId>& directory_ids) const {
  NamesByDirectory names;
  for (const InodeId directory_id : directory_ids) {
    if (const auto alias = aliases_.find(directory_id); alias != aliases_.end()) {
      names[alias->second.parent_id].push_back(alias->second.name);
    }
  }
  return names;
}

std::vector<InodeId> InodeTable::list_parent_ids(InodeId inode_id) {
  if (const auto alias = aliases_.find(inode_id); alias != aliases_.end()) {
    return {alias->second.parent_id};
  }
  absl::btree_set<InodeId> parent_ids;
  if (const KernelInode* inode = find_inode(inode_id)) {
    for (const Key& key : inode->name_keys) {
      parent_ids.insert(key.inode_id);
    }
  }
  return {parent_ids.begin(), parent_ids.end()};
}

std::vector<InodeId> InodeTable::list_path_ids(InodeId directory_id) const {
  std::vector ids{directory_id};
  // Aliases that were recorded at different times can form a cycle.
  for (auto alias = aliases_.find(directory_id);
       alias != aliases_.end() && ids.size() <= aliases_.size();
       alias = aliases_.find(ids.back())) {
    ids.push_back(alias->second.parent_id);
  }
  return ids;
}

bool InodeTable::may_have_closed_path(InodeId directory_id) {
  constexpr uint32_t kSearchBits = S_IXUSR | S_IXGRP | S_IXOTH;
  if (recalled_ancestors_.is_empty()) {
    return false;
  }
  const std::vector<InodeId> path_ids = list_path_ids(directory_id);
  InodeId parent_id = 0;
  bool is_public = true;
  for (auto id = path_ids.rbegin(); id != path_ids.rend(); parent_id = *id++) {
    if (recalled_ancestors_.may_be_closed(*id, parent_id, is_public)) {
      return true;
    }
    const KernelInode* inode = find_inode(*id);
    is_public &= inode != nullptr && inode->acl_hash == 0 &&
                 (inode->reported.mode & kSearchBits) == kSearchBits;
  }
  return false;
}

absl::btree_set<InodeId> InodeTable::list_subtree_ids(const absl::btree_set<InodeId>& top_ids) {
  const auto may_be_top = [&](InodeId inode_id) {
    const auto alias = aliases_.find(inode_id);
    return top_ids.contains(inode_id) ||
           (alias != aliases_.end() && alias->second.is_parent_unknown);
  };
  const auto may_be_in_subtree = [&](InodeId directory_id) {
    return std::ranges::any_of(list_path_ids(directory_id), may_be_top);
  };
  absl::btree_set<InodeId> inode_ids;
  for (const InodeId inode_id : list_inodes(kAllKeys)) {
    if (may_be_top(inode_id) || std::ranges::any_of(list_parent_ids(inode_id), may_be_in_subtree)) {
      inode_ids.insert(inode_id);
    }
    if (is_packing_due()) {
      pack_idle_inodes();
    }
  }
  return inode_ids;
}

std::vector<UnusedInode> InodeTable::list_idle_subtree(InodeId directory_id) {
  constexpr size_t kMaxInodeCount = 4096;
  std::vector<UnusedInode> subtree{{.inode_id = directory_id}};
  const auto add_child = [&](InodeId parent_id, std::string_view, const auto& cached) {
    if (cached->child_id != 0 && inodes_.has_value(cached->child_id) &&
        !has_other_parent(cached->child_id, parent_id)) {
      subtree.push_back({.inode_id = cached->child_id});
    }
  };
  for (size_t index = 0; index < subtree.size(); ++index) {
    const InodeId inode_id = subtree[index].inode_id;
    if (subtree.size() > kMaxInodeCount || find_inode(inode_id)->open_count != 0 ||
        is_directory_open(inode_id) ||
        names_.update_names(make_object_range(inode_id), add_child, kMaxInodeCount)) {
      return {};
    }
  }
  std::ranges::reverse(subtree);
  return subtree;
}

std::optional<std::string> InodeTable::find_path(InodeId inode_id) {
  std::string path;
  InodeId directory_id = inode_id;
  if (const KernelInode* inode = find_inode(inode_id); inode != nullptr && !inode->is_directory) {
    update_names_of_inode(inode_id, [&](InodeId parent_id, std::string_view name, const auto&) {
      directory_id = parent_id;  // The last one is the newest.
      path = name;
    });
  }
  // Aliases that were recorded at different times can form a cycle.
  for (size_t depth = 0; directory_id != kRootInodeId; ++depth) {
    const auto alias = aliases_.find(directory_id);
    if (alias == aliases_.end() || depth == aliases_.size()) {
      return std::nullopt;
    }
    path.insert(0, path.empty() ? alias->second.name : alias->second.name + '/');
    directory_id = alias->second.parent_id;
  }
  return path;
}

void InodeTable::expire_names(const KeyRange& range, NamesByDirectory& names) {
  names_.update_names(range, [&](InodeId parent_id, std::string_view name, auto& cached) {
    if (std::exchange(cached->is_valid, false) && inodes_.has_value(parent_id)) {
      names[parent_id].emplace_back(name);
    }
    if (cached->child_id == 0) {
      cached.reset();
    }
  });
}

void InodeTable::expire_names_of_inode(InodeId inode_id, bool includes_expired,
                                       NamesByDirectory& names) {
  update_names_of_inode(inode_id, [&](InodeId parent_id, std::string_view name, auto& cached) {
    if (std::exchange(cached->is_valid, false) || includes_expired) {
      names[parent_id].emplace_back(name);
    }
  });
}

NamesByDirectory InodeTable::release_names(const KeyRange& range) {
  NamesByDirectory uncached_names;
  names_.update_names(range, [&](InodeId parent_id, std::string_view name, auto& cached) {
    if (!cached->is_valid) {
      release_if_idle(parent_id, name, *cached, /*may_drop_name=*/false);
    }
    if (std::exchange(cached->has_uncached_reply, false)) {
      uncached_names[parent_id].emplace_back(name);
    }
  });
  return uncached_names;
}

void InodeTable::release_file(InodeId inode_id, bool is_removed) {
  // The kernel may keep a dentry whose record a later reply has replaced.
  if (const KernelInode* inode = find_inode(inode_id); is_removed && inode->open_count == 0) {
    unused_inodes_.push_back({.inode_id = inode_id});
  }
  update_names_of_inode(inode_id,
                        [&](InodeId parent_id, std::string_view name, const auto& cached) {
                          if (!cached->is_valid) {
                            release_if_idle(parent_id, name, *cached, is_removed);
                          }
                        });
}

std::vector<UnusedInode> InodeTable::take_unused_inodes() {
  return std::exchange(unused_inodes_, {});
}

NamesByDirectory InodeTable::take_evicted_names() { return std::exchange(evicted_names_, {}); }

void InodeTable::confirm_eviction(InodeId parent_id, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    const client::EntryName entry_name = client::make_entry_name(name);
    if (const std::optional<CachedName> cached = names_.find_name(parent_id, entry_name);
        cached && cached->is_being_evicted) {
      names_.exchange_name(parent_id, entry_name, std::nullopt);
    }
  }
}

void InodeTable::update_names_of_inode(InodeId inode_id, NameTable::Updater updater) {
  const KernelInode* inode = find_inode(inode_id);
  CHECK(inode != nullptr, "inode_id={}", inode_id);
  const auto update_name = [&](InodeId parent_id, std::string_view name, auto& cached) {
    if (cached->child_id == inode_id && inodes_.has_value(parent_id)) {
      updater(parent_id, name, cached);
    }
  };
  for (const Key& key : inode->name_keys) {
    names_.update_names(make_key_range(key.inode_id, key.position), update_name);
  }
}

void InodeTable::release_if_idle(InodeId parent_id, std::string_view name, const CachedName& cached,
                                 bool may_drop_name) {
  KernelInode* child = find_inode(cached.child_id);
  if (child == nullptr || child->is_directory) {
    return;
  }
  child->has_recalled_name =
      child->open_count != 0 && (child->has_recalled_name || !cached.is_valid);
  if (child->open_count == 0) {
    unused_inodes_.push_back({cached.child_id, may_drop_name ? parent_id : 0, std::string(name)});
  }
}

void InodeTable::sweep_names() {
  uint64_t name_count = get_name_count();
  const auto sweep_name = [&](InodeId parent_id, std::string_view name, auto& cached) {
    const bool is_absent = cached->child_id == 0;
    if (!inodes_.has_value(parent_id) || (!is_absent && !inodes_.has_value(cached->child_id))) {
      cached.reset();
      --name_count;
    } else if (!is_absent && name_count > max_name_count_) {
      release_if_idle(parent_id, name, *cached, /*may_drop_name=*/true);
    } else if (is_absent && name_count > max_name_count_ / 2 &&
               !std::exchange(cached->is_being_evicted, true)) {
      evicted_names_[parent_id].emplace_back(name);
    }
  };
  sweep_key_ =
      names_.update_names({sweep_key_, kAllKeys.end}, sweep_name, kNamesPerSweep).value_or(Key{});
}

// Visits inodes and not names, because a directory stays in the kernel after its name is replaced.
void InodeTable::sweep_directories() {
  if (std::max(get_name_count(), get_inode_count()) <= max_name_count_) {
    return;
  }
  std::optional<InodeId> inode_id =
      inodes_.find_next_id(std::max(sweep_inode_id_, kRootInodeId) + 1);
  for (uint32_t count = 0; count < kNamesPerSweep && inode_id;
       ++count, inode_id = inodes_.find_next_id(*inode_id + 1)) {
    if (aliases_.contains(*inode_id)) {
      unused_inodes_.push_back({.inode_id = *inode_id});
    }
  }
  sweep_inode_id_ = inode_id ? *inode_id - 1 : 0;
}

}  // namespace epochfs::fuse
