#pragma once

#include <algorithm>
#include <vector>

#include "model/key.h"

namespace epochfs::fuse {

// Returns the keys of `entries`, an ordered set or map, whose attributes overlap one of `ranges`.
// The result is sorted and has no duplicates. Entries outside `ranges` are not scanned.
template <typename Container>
std::vector<InodeId> find_inode_ids(const Container& entries, const std::vector<KeyRange>& ranges) {
  const auto get_key = [](const auto& entry) -> InodeId {
    if constexpr (requires { entry.first; }) {
      return entry.first;
    } else {
      return entry;
    }
  };
  std::vector<InodeId> inode_ids;
  for (const KeyRange& range : ranges) {
    for (auto entry = entries.lower_bound(range.begin.inode_id);
         entry != entries.end() && get_key(*entry) <= range.end.inode_id; ++entry) {
      if (range.overlaps(make_attribute_range(get_key(*entry)))) {
        inode_ids.push_back(get_key(*entry));
      }
    }
  }
  std::ranges::sort(inode_ids);
  inode_ids.erase(std::ranges::unique(inode_ids).begin(), inode_ids.end());
  return inode_ids;
}

}  // namespace epochfs::fuse
