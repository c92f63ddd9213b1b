#include "fuse/coherence/kernel_cache.h"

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

KernelCache::KernelCache(uint64_t max_name_count) : max_name_count_(max_name_count) {
  add_lookup(kRootInodeId, /*is_directory=*/true);
}

KernelInode* KernelCache::find_inode(InodeId inode_id) {
  const auto inode = inodes_.find(inode_id);
  return inode == inodes_.end() ? nullptr : &inode->second;
}

bool KernelCache::add_lookup(InodeId inode_id, bool is_directory) {
  KernelInode& inode = inodes_[inode_id];
  inode.is_directory = is_directory;
  if (is_directory) {
    aliases_.try_emplace(inode_id);
  }
  if (inode.lookup_count++ != 0) {
    return false;
  }
  inode_ids_.insert(inode_id);
  return true;
}

bool KernelCache::drop_lookups(InodeId inode_id, uint64_t count) {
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
  read_write_files_.erase(inode_id);
  open_file_names_.erase(inode_id);
  aliases_.erase(inode_id);
  return true;
}

void KernelCache::open_file(InodeId inode_id, bool is_read_write) {
  if (KernelInode* inode = find_inode(inode_id)) {
    ++inode->open_count;
    ++inode->recent_open_count;
    if (is_read_write && inode->read_write_count++ == 0) {
      read_write_files_.insert(inode_id);
    }
  }
}

void KernelCache::close_file(InodeId inode_id, bool is_read_write) {
  KernelInode* inode = find_inode(inode_id);
  if (inode == nullptr) {
    return;
  }
  if (is_read_write && --inode->read_write_count == 0) {
    read_write_files_.erase(inode_id);
  }
  if (--inode->open_count != 0) {
    return;
  }
  if (const auto node = open_file_names_.extract(inode_id)) {
    for (const auto& [parent_id, name] : node.mapped()) {
      // A name that is recorded again was looked up after its recall.
      if (find_name(make_entry_key(parent_id, name), name) == names_.end()) {
        unused_names_[parent_id].push_back({.name = name});
      }
    }
  }
}

void KernelCache::record_name(InodeId parent_id, std::string_view name, InodeId child_id,
                              TimePoint now, TimePoint expiry_time) {
  record_alias(parent_id, name, child_id);
  const Key key = make_entry_key(parent_id, name);
  record_name_key(child_id, key);
  if (const auto cached = find_name(key, name); cached != names_.end()) {
    cached->second->child_id = child_id;
    cached->second->is_being_evicted = false;
    // Concurrent replies take effect in any order.
    cached->second->expiry_time = std::max(cached->second->expiry_time, expiry_time);
    return;
  }
  if (child_id == 0 && expiry_time <= now) {
    return;
  }
  names_.emplace(
      key, std::make_unique<CachedName>(CachedName{std::string(name), child_id, expiry_time}));
  if (++insertions_since_sweep_ == kInsertionsPerSweep) {
    insertions_since_sweep_ = 0;
    sweep_names(now);
    sweep_directories();
  }
}

void KernelCache::remove_name(InodeId parent_id, std::string_view name) {
  std::ignore = take_name(parent_id, name);
}

void KernelCache::move_name(InodeId source_parent_id, std::string_view source_name,
                            InodeId target_parent_id, std::string_view target_name,
                            bool is_exchange) {
  const auto insert_name = [this](InodeId parent_id, std::string_view name,
                                  std::unique_ptr<CachedName> cached) {
    const Key key = make_entry_key(parent_id, name);
    record_alias(parent_id, name, cached->child_id);
    record_name_key(cached->child_id, key);
    cached->name = name;
    cached->is_being_evicted = false;
    names_.emplace(key, std::move(cached));
  };
  std::unique_ptr<CachedName> source = take_name(source_parent_id, source_name);
  std::unique_ptr<CachedName> target = take_name(target_parent_id, target_name);
  if (source) {
    insert_name(target_parent_id, target_name, std::move(source));
  }
  if (target && is_exchange) {
    insert_name(source_parent_id, source_name, std::move(target));
  }
}

const DirectoryAlias* KernelCache::find_outdated_alias(InodeId directory_id,
                                                       InodeId parent_id) const {
  const auto alias = aliases_.find(directory_id);
  return alias != aliases_.end() && alias->second.parent_id != parent_id ? &alias->second : nullptr;
}

bool KernelCache::is_name_reused(const DirectoryAlias& alias, InodeId directory_id) {
  const auto cached = find_name(make_entry_key(alias.parent_id, alias.name), alias.name);
  return cached != names_.end() && cached->second->child_id != directory_id;
}

StaleState KernelCache::take_stale_state(const std::vector<KeyRange>& ranges, TimePoint now) {
  StaleState state;
  for (const KeyRange& range : ranges) {
    collect_inodes(range, state);
    auto cached = names_.lower_bound(range.begin);
    while (cached != names_.end() && cached->first < range.end) {
      collect_name(cached->first.inode_id, std::move(*cached->second), now, state);
      cached = names_.erase(cached);
    }
  }
  for (const KeyRange& range : ranges) {
    collect_names_of_inodes(range, now, state);
  }
  return state;
}

StaleNames KernelCache::expire_names(InodeId directory_id, TimePoint now) {
  StaleNames stale;
  for (auto entry = names_.lower_bound({directory_id, 0});
       entry != names_.end() && entry->first.inode_id == directory_id; ++entry) {
    CachedName& cached = *entry->second;
    if (cached.expiry_time > now) {
      stale.names.push_back({.name = cached.name, .is_expire_only = true});
      stale.expiry_time = std::max(stale.expiry_time, std::exchange(cached.expiry_time, now));
    }
  }
  return stale;
}

absl::btree_map<InodeId, std::vector<NameNotification>> KernelCache::take_unused_names() {
  return std::exchange(unused_names_, {});
}

std::vector<InodeId> KernelCache::take_excess_directories() {
  return std::exchange(excess_directory_ids_, {});
}

void KernelCache::confirm_drop(InodeId parent_id, const std::vector<NameNotification>& names) {
  for (const NameNotification& dropped : names) {
    const auto cached = find_name(make_entry_key(parent_id, dropped.name), dropped.name);
    if (cached != names_.end() && cached->second->is_being_evicted) {
      names_.erase(cached);
    }
  }
}

std::vector<InodeId> KernelCache::find_mapped_files(const std::vector<KeyRange>& ranges) const {
  std::vector<InodeId> inode_ids;
  for (const InodeId inode_id : read_write_files_) {
    const auto contains_file = [&](const KeyRange& range) {
      return range.contains(Key{inode_id, kStatusPosition});
    };
    if (std::ranges::any_of(ranges, contains_file) && inodes_.at(inode_id).may_have_pages()) {
      inode_ids.push_back(inode_id);
    }
  }
  return inode_ids;
}

KernelCache::Names::iterator KernelCache::find_name(const Key& key, std::string_view name) {
  for (auto cached = names_.lower_bound(key); cached != names_.end() && cached->first == key;
       ++cached) {
    if (cached->second->name == name) {
      return cached;
    }
  }
  return names_.end();
}

std::unique_ptr<KernelCache::CachedName> KernelCache::take_name(InodeId parent_id,
                                                                std::string_view name) {
  const auto cached = find_name(make_entry_key(parent_id, name), name);
  if (cached == names_.end()) {
    return nullptr;
  }
  std::unique_ptr<CachedName> result = std::move(cached->second);
  names_.erase(cached);
  return result;
}

bool KernelCache::is_idle_file(InodeId inode_id) {
  const KernelInode* inode = find_inode(inode_id);
  return inode != nullptr && !inode->is_directory && inode->open_count == 0;
}

void KernelCache::record_name_key(InodeId child_id, const Key& key) {
  KernelInode* child = child_id == 0 ? nullptr : find_inode(child_id);
  if (child == nullptr) {
    return;
  }
  auto& keys = child->name_keys;
  if (keys.size() == keys.capacity()) {
    const auto is_unneeded = [&](const Key& other) {
      return other == key || !names_.contains(other);
    };
    keys.erase(std::remove_if(keys.begin(), keys.end(), is_unneeded), keys.end());
  }
  keys.push_back(key);
}

void KernelCache::record_alias(InodeId parent_id, std::string_view name, InodeId child_id) {
  if (const auto alias = aliases_.find(child_id); alias != aliases_.end()) {
    alias->second.parent_id = parent_id;
    alias->second.name = name;
  }
}

void KernelCache::sweep_names(TimePoint now) {
  auto cached = names_.lower_bound(sweep_key_);
  for (uint32_t count = 0; count < kNamesPerSweep && cached != names_.end(); ++count) {
    CachedName& name = *cached->second;
    const InodeId parent_id = cached->first.inode_id;
    const bool is_absent = name.child_id == 0;
    const bool is_gone = !inodes_.contains(parent_id) ||
                         (is_absent ? name.expiry_time <= now : !inodes_.contains(name.child_id));
    if (!is_gone && names_.size() > max_name_count_ && (is_absent || is_idle_file(name.child_id)) &&
        !std::exchange(name.is_being_evicted, true)) {
      unused_names_[parent_id].push_back({.name = name.name});
    }
    cached = is_gone ? names_.erase(cached) : std::next(cached);
  }
  sweep_key_ = cached == names_.end() ? Key{} : cached->first;
}

// Visits inodes and not names, because a directory stays in the kernel after its name is recalled.
void KernelCache::sweep_directories() {
  if (std::max(names_.size(), inodes_.size()) <= max_name_count_) {
    return;
  }
  auto inode_id = inode_ids_.upper_bound(std::max(sweep_inode_id_, kRootInodeId));
  for (uint32_t count = 0; count < kNamesPerSweep && inode_id != inode_ids_.end();
       ++count, ++inode_id) {
    if (aliases_.contains(*inode_id)) {
      excess_directory_ids_.push_back(*inode_id);
    }
  }
  sweep_inode_id_ = inode_id == inode_ids_.end() ? 0 : *inode_id - 1;
}

void KernelCache::collect_inodes(const KeyRange& range, StaleState& state) const {
  for (auto entry = inode_ids_.lower_bound(range.begin.inode_id);
       entry != inode_ids_.end() && Key{*entry, 0} < range.end; ++entry) {
    const InodeId inode_id = *entry;
    const KernelInode& inode = inodes_.at(inode_id);
    const bool has_access = range.contains(Key{inode_id, kAccessPosition});
    const bool has_status = range.contains(Key{inode_id, kStatusPosition});
    // The access key holds the parent, which a listing shows as "..".
    const bool has_listing =
        inode.is_directory &&
        (has_access || range.overlaps(make_object_range(inode_id, kFirstEntryPosition)));
    if (has_access || has_status || has_listing) {
      state.inodes.push_back({.inode_id = inode_id, .drops_listing = has_listing});
    }
    if (has_access) {
      state.access_ids.push_back(inode_id);
    }
    if (has_status && inode.may_have_pages()) {
      state.files_with_pages.push_back(inode_id);
    }
    if (has_status && inode.open_count != 0) {
      state.open_file_ids.push_back(inode_id);
    }
  }
}

// For chmod, chown, utimensat and the sticky bit, the kernel uses its cached owner even after the
// attributes were invalidated. An expired name makes the path walk refresh it.
void KernelCache::collect_names_of_inodes(const KeyRange& range, TimePoint now, StaleState& state) {
  for (auto entry = inode_ids_.lower_bound(range.begin.inode_id);
       entry != inode_ids_.end() && Key{*entry, kAccessPosition} < range.end; ++entry) {
    if (!range.contains(Key{*entry, kAccessPosition})) {
      continue;
    }
    for (const Key& key : inodes_.at(*entry).name_keys) {
      for (auto [name, end] = names_.equal_range(key); name != end; ++name) {
        CachedName& cached = *name->second;
        if (cached.child_id != *entry || cached.expiry_time <= now ||
            !inodes_.contains(key.inode_id)) {
          continue;
        }
        if (!state.live_names.contains(key.inode_id)) {
          state.inodes.push_back({.inode_id = key.inode_id});
        }
        StaleNames& stale = state.live_names[key.inode_id];
        stale.names.push_back({.name = cached.name, .is_expire_only = true});
        stale.expiry_time = std::max(stale.expiry_time, std::exchange(cached.expiry_time, now));
      }
    }
  }
}

// Dropping a dentry makes getcwd fail below it and marks it "(deleted)" in /proc/PID/exe, so only
// those of idle files are dropped. The others are expired.
void KernelCache::collect_name(InodeId parent_id, CachedName cached, TimePoint now,
                               StaleState& state) {
  if (!inodes_.contains(parent_id)) {
    return;
  }
  const KernelInode* child = find_inode(cached.child_id);
  if (child != nullptr && child->open_count != 0) {
    open_file_names_[cached.child_id].emplace(parent_id, cached.name);
  }
  NameNotification notification{.name = std::move(cached.name),
                                .is_expire_only = !is_idle_file(cached.child_id)};
  if (cached.expiry_time > now) {
    StaleNames& stale = state.live_names[parent_id];
    stale.names.push_back(std::move(notification));
    stale.expiry_time = std::max(stale.expiry_time, cached.expiry_time);
  } else if (!notification.is_expire_only) {
    unused_names_[parent_id].push_back(std::move(notification));
  }
}

}  // namespace epochfs::fuse
