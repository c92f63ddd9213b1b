#include "fuse/coherence/inode_table.h"

#include <algorithm>
#include <utility>

namespace epochfs::fuse {
namespace {

// The sweep visits names twice as fast as they are inserted.
constexpr uint32_t kInsertionsPerSweep = 128;
constexpr uint32_t kNamesPerSweep = 2 * kInsertionsPerSweep;

Key make_entry_key(InodeId parent_id, std::string_view name) {
  return {parent_id, get_entry_position(name)};
}

}  // namespace

InodeTable::InodeTable(uint64_t max_name_count) : max_name_count_(max_name_count) {
  add_lookup(kRootInodeId, /*is_directory=*/true);
}

KernelInode* InodeTable::find_inode(InodeId inode_id) {
  const auto inode = inodes_.find(inode_id);
  return inode == inodes_.end() ? nullptr : &inode->second;
}

KernelInode& InodeTable::add_lookup(InodeId inode_id, bool is_directory) {
  KernelInode& inode = inodes_[inode_id];
  if (inode.lookup_count++ == 0) {
    inode.is_directory = is_directory;
    inode_ids_.insert(inode_id);
  }
  return inode;
}

bool InodeTable::drop_lookups(InodeId inode_id, uint64_t count) {
  const auto inode = inodes_.find(inode_id);
  if (inode == inodes_.end() || inode_id == kRootInodeId) {
    return false;
  }
  if (inode->second.lookup_count > count) {
    inode->second.lookup_count -= count;
    return false;
  }
  inodes_.erase(inode);
  inode_ids_.erase(inode_id);
  aliases_.erase(inode_id);
  return true;
}

std::vector<InodeId> InodeTable::list_inodes(const KeyRange& range) const {
  std::vector<InodeId> inode_ids;
  for (auto inode_id = inode_ids_.lower_bound(range.begin.inode_id);
       inode_id != inode_ids_.end() && Key{*inode_id, 0} < range.end; ++inode_id) {
    inode_ids.push_back(*inode_id);
  }
  return inode_ids;
}

void InodeTable::record_name(InodeId parent_id, std::string_view name, InodeId child_id,
                             bool is_valid) {
  const Key key = make_entry_key(parent_id, name);
  if (KernelInode* child = child_id == 0 ? nullptr : find_inode(child_id)) {
    auto& keys = child->name_keys;
    if (keys.size() == keys.capacity()) {
      const auto is_unneeded = [&](const Key& other) {
        return other == key || !names_.contains(other);
      };
      keys.erase(std::remove_if(keys.begin(), keys.end(), is_unneeded), keys.end());
    }
    keys.push_back(key);
    if (child->is_directory) {
      aliases_[child_id] = {parent_id, std::string(name)};
    }
  }
  if (const auto cached = find_name(key, name); cached != names_.end()) {
    cached->second->child_id = child_id;
    cached->second->is_being_evicted = false;
    cached->second->is_valid |= is_valid;  // Concurrent replies take effect in any order.
  } else if (child_id != 0 || is_valid) {
    names_.emplace(key,
                   std::make_unique<CachedName>(CachedName{std::string(name), child_id, is_valid}));
    if (++insertions_since_sweep_ == kInsertionsPerSweep) {
      insertions_since_sweep_ = 0;
      sweep_names();
      sweep_directories();
    }
  }
}

void InodeTable::remove_name(InodeId parent_id, std::string_view name) {
  std::ignore = take_name(parent_id, name);
}

std::pair<InodeId, InodeId> InodeTable::move_name(InodeId source_parent_id,
                                                  std::string_view source_name,
                                                  InodeId target_parent_id,
                                                  std::string_view target_name, bool is_exchange) {
  const std::unique_ptr<CachedName> source = take_name(source_parent_id, source_name);
  const std::unique_ptr<CachedName> target = take_name(target_parent_id, target_name);
  if (source) {
    record_name(target_parent_id, target_name, source->child_id, source->is_valid);
  }
  if (target && is_exchange) {
    record_name(source_parent_id, source_name, target->child_id, target->is_valid);
  }
  return {source ? source->child_id : 0, target ? target->child_id : 0};
}

std::optional<InodeId> InodeTable::find_child(InodeId parent_id, std::string_view name) {
  const auto cached = find_name(make_entry_key(parent_id, name), name);
  if (cached == names_.end() || !cached->second->is_valid) {
    return std::nullopt;
  }
  return cached->second->child_id;
}

bool InodeTable::has_other_parent(InodeId inode_id, InodeId parent_id) const {
  const auto alias = aliases_.find(inode_id);
  return alias != aliases_.end() &&
         (alias->second.parent_id != parent_id || alias->second.is_parent_unknown);
}

void InodeTable::mark_parent_unknown(InodeId directory_id) {
  if (const auto alias = aliases_.find(directory_id); alias != aliases_.end()) {
    alias->second.is_parent_unknown = true;
  }
}

std::optional<std::string> InodeTable::find_path(InodeId inode_id) {
  std::string path;
  InodeId directory_id = inode_id;
  if (const KernelInode* inode = find_inode(inode_id); inode != nullptr && !inode->is_directory) {
    visit_names(inode_id, [&](InodeId parent_id, const CachedName& cached) {
      directory_id = parent_id;  // The last one is the newest.
      path = cached.name;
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
  auto cached = names_.lower_bound(range.begin);
  while (cached != names_.end() && cached->first < range.end) {
    const InodeId parent_id = cached->first.inode_id;
    if (std::exchange(cached->second->is_valid, false) && inodes_.contains(parent_id)) {
      names[parent_id].push_back(cached->second->name);
    }
    cached = cached->second->child_id == 0 ? names_.erase(cached) : std::next(cached);
  }
}

void InodeTable::expire_names_of_inode(InodeId inode_id, bool includes_expired,
                                       NamesByDirectory& names) {
  visit_names(inode_id, [&](InodeId parent_id, CachedName& cached) {
    if (std::exchange(cached.is_valid, false) || includes_expired) {
      names[parent_id].push_back(cached.name);
    }
  });
}

void InodeTable::release_names(const KeyRange& range) {
  for (auto cached = names_.lower_bound(range.begin);
       cached != names_.end() && cached->first < range.end; ++cached) {
    if (!cached->second->is_valid) {
      release_if_idle(cached->first.inode_id, *cached->second);
    }
  }
}

void InodeTable::release_file(InodeId inode_id) {
  visit_names(inode_id, [this](InodeId parent_id, const CachedName& cached) {
    if (!cached.is_valid) {
      release_if_idle(parent_id, cached);
    }
  });
}

std::vector<UnusedInode> InodeTable::take_unused_inodes() {
  return std::exchange(unused_inodes_, {});
}

NamesByDirectory InodeTable::take_evicted_names() { return std::exchange(evicted_names_, {}); }

void InodeTable::confirm_eviction(InodeId parent_id, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    const auto cached = find_name(make_entry_key(parent_id, name), name);
    if (cached != names_.end() && cached->second->is_being_evicted) {
      names_.erase(cached);
    }
  }
}

InodeTable::Names::iterator InodeTable::find_name(const Key& key, std::string_view name) {
  for (auto cached = names_.lower_bound(key); cached != names_.end() && cached->first == key;
       ++cached) {
    if (cached->second->name == name) {
      return cached;
    }
  }
  return names_.end();
}

std::unique_ptr<InodeTable::CachedName> InodeTable::take_name(InodeId parent_id,
                                                              std::string_view name) {
  const auto cached = find_name(make_entry_key(parent_id, name), name);
  if (cached == names_.end()) {
    return nullptr;
  }
  std::unique_ptr<CachedName> result = std::move(cached->second);
  names_.erase(cached);
  return result;
}

void InodeTable::visit_names(InodeId inode_id,
                             const std::function<void(InodeId, CachedName&)>& visitor) {
  for (const Key& key : inodes_.at(inode_id).name_keys) {
    for (auto [cached, end] = names_.equal_range(key); cached != end; ++cached) {
      if (cached->second->child_id == inode_id && inodes_.contains(key.inode_id)) {
        visitor(key.inode_id, *cached->second);
      }
    }
  }
}

void InodeTable::release_if_idle(InodeId parent_id, const CachedName& cached) {
  KernelInode* child = find_inode(cached.child_id);
  if (child == nullptr || child->is_directory) {
    return;
  }
  child->has_recalled_name =
      child->open_count != 0 && (child->has_recalled_name || !cached.is_valid);
  if (child->open_count == 0) {
    unused_inodes_.push_back({cached.child_id, parent_id, cached.name});
  }
}

void InodeTable::sweep_names() {
  auto cached = names_.lower_bound(sweep_key_);
  for (uint32_t count = 0; count < kNamesPerSweep && cached != names_.end(); ++count) {
    CachedName& name = *cached->second;
    const InodeId parent_id = cached->first.inode_id;
    const bool is_absent = name.child_id == 0;
    if (!inodes_.contains(parent_id) || (!is_absent && !inodes_.contains(name.child_id))) {
      cached = names_.erase(cached);
      continue;
    }
    if (!is_absent && names_.size() > max_name_count_) {
      release_if_idle(parent_id, name);
    } else if (is_absent && names_.size() > max_name_count_ / 2 &&
               !std::exchange(name.is_being_evicted, true)) {
      evicted_names_[parent_id].push_back(name.name);
    }
    ++cached;
  }
  sweep_key_ = cached == names_.end() ? Key{} : cached->first;
}

// Visits inodes and not names, because a directory stays in the kernel after its name is replaced.
void InodeTable::sweep_directories() {
  if (std::max(names_.size(), inodes_.size()) <= max_name_count_) {
    return;
  }
  auto inode_id = inode_ids_.upper_bound(std::max(sweep_inode_id_, kRootInodeId));
  for (uint32_t count = 0; count < kNamesPerSweep && inode_id != inode_ids_.end();
       ++count, ++inode_id) {
    if (aliases_.contains(*inode_id)) {
      unused_inodes_.push_back({.inode_id = *inode_id});
    }
  }
  sweep_inode_id_ = inode_id == inode_ids_.end() ? 0 : *inode_id - 1;
}

}  // namespace epochfs::fuse
