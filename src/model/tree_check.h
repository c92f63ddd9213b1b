#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <string>

#include "model/identifiers.h"

namespace epochfs {

// Follows `ancestor_ids` from `directory_id` to the first directory that it does not list, or
// returns 0 on a cycle. It shortens the paths in `ancestor_ids`, without adding or removing keys.
InodeId find_top_directory(absl::btree_map<InodeId, InodeId>& ancestor_ids, InodeId directory_id);

// `count` is the number of entries minus the number of parent pointers, and is not 0.
[[nodiscard]] std::string describe_link_imbalance(InodeId parent_id, InodeId child_id,
                                                  int64_t count);

}  // namespace epochfs
