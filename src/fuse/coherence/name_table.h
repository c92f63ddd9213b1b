#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string_view>

#include "client/store/entry_table.h"
#include "model/key.h"

namespace epochfs::fuse {

struct CachedName {
  InodeId child_id = 0;  // 0 for an absent name.
  bool is_valid = false;
  bool is_being_evicted = false;
  bool has_uncached_reply = false;  // One without a timeout, since the last recall.

  friend bool operator==(const CachedName&, const CachedName&) = default;
};

// The names that the kernel may cache, ordered by their keys.
class NameTable {
 public:
  // It may change `cached`, or reset it to remove the name. It must not change the table.
  using Updater = absl::FunctionRef<void(InodeId parent_id, std::string_view name,
                                         std::optional<CachedName>& cached)>;

  [[nodiscard]] bool has_key(Key key) const;
  [[nodiscard]] std::optional<CachedName> find_name(InodeId parent_id,
                                                    const client::EntryName& name) const;
  // An empty `cached` removes the name. Returns the previous record.
  std::optional<CachedName> exchange_name(InodeId parent_id, const client::EntryName& name,
                                          const std::optional<CachedName>& cached);
  // Calls `updater` for the first `max_count` names in `range`. Returns the key of the next one.
  std::optional<Key> update_names(const KeyRange& range, Updater updater,
                                  uint64_t max_count = UINT64_MAX);

  [[nodiscard]] uint64_t get_name_count() const { return name_count_; }

 private:
  absl::btree_map<InodeId, client::EntryTable> directories_;  // None is empty.
  uint64_t name_count_ = 0;
};

}  // namespace epochfs::fuse
