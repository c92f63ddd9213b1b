#include "fuse/coherence/name_table.h"

#include <string>
#include <tuple>
#include <vector>

namespace epochfs::fuse {
namespace {

// Keeps the target of an absent name from being empty.
constexpr uint8_t kRecordedFlag = 1;
constexpr uint8_t kValidFlag = 2;
constexpr uint8_t kEvictionFlag = 4;
constexpr uint8_t kUncachedReplyFlag = 8;

client::EntryTarget encode_name(const std::optional<CachedName>& cached) {
  if (!cached) {
    return {};
  }
  return {.child_id = cached->child_id,
          .flags = static_cast<uint8_t>(kRecordedFlag | (cached->is_valid ? kValidFlag : 0) |
                                        (cached->is_being_evicted ? kEvictionFlag : 0) |
                                        (cached->has_uncached_reply ? kUncachedReplyFlag : 0))};
}

std::optional<CachedName> decode_name(const client::EntryTarget& target) {
  if (target.is_empty()) {
    return std::nullopt;
  }
  return CachedName{target.child_id, (target.flags & kValidFlag) != 0,
                    (target.flags & kEvictionFlag) != 0, (target.flags & kUncachedReplyFlag) != 0};
}

}  // namespace

bool NameTable::has_key(Key key) const {
  bool is_found = false;
  if (const auto directory = directories_.find(key.inode_id); directory != directories_.end()) {
    directory->second.visit_entries(key.position, [&](const client::EntryTable::Entry& entry) {
      is_found = entry.position == key.position;
      return false;
    });
  }
  return is_found;
}

std::optional<CachedName> NameTable::find_name(InodeId parent_id,
                                               const client::EntryName& name) const {
  const auto directory = directories_.find(parent_id);
  return directory == directories_.end() ? std::nullopt
                                         : decode_name(directory->second.get_target(name));
}

std::optional<CachedName> NameTable::exchange_name(InodeId parent_id, const client::EntryName& name,
                                                   const std::optional<CachedName>& cached) {
  const auto directory = directories_.try_emplace(parent_id).first;
  client::EntryTable& entries = directory->second;
  name_count_ -= entries.get_entry_count();
  const client::EntryTarget previous = entries.exchange_target(name, encode_name(cached));
  name_count_ += entries.get_entry_count();
  if (entries.get_entry_count() == 0) {
    directories_.erase(directory);
  }
  return decode_name(previous);
}

std::optional<Key> NameTable::update_names(const KeyRange& range, Updater updater,
                                           uint64_t max_count) {
  std::optional<Key> next_key;
  auto directory = directories_.lower_bound(range.begin.inode_id);
  while (!next_key && directory != directories_.end() && Key{directory->first, 0} < range.end) {
    const InodeId parent_id = directory->first;
    std::vector<std::tuple<uint64_t, std::string, std::optional<CachedName>>> changes;
    const auto visit_entry = [&](const client::EntryTable::Entry& entry) {
      const Key key{parent_id, entry.position};
      if (key >= range.end) {
        return false;
      }
      if (max_count-- == 0) {
        next_key = key;
        return false;
      }
      std::optional<CachedName> cached = decode_name(entry.target);
      updater(parent_id, entry.name, cached);
      if (cached != decode_name(entry.target)) {
        changes.emplace_back(entry.position, entry.name, cached);
      }
      return true;
    };
    directory->second.visit_entries(parent_id == range.begin.inode_id ? range.begin.position : 0,
                                    visit_entry);
    for (const auto& [position, name, cached] : changes) {
      exchange_name(parent_id, {position, name}, cached);
    }
    directory = directories_.upper_bound(parent_id);
  }
  return next_key;
}

}  // namespace epochfs::fuse
