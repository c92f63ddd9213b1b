#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <utility>

#include "model/identifiers.h"

namespace epochfs::client {

// The uncommitted mutations that may have let a user reach a directory.
class AccessGrantLog {
 public:
  void record_grant(InodeId directory_id, Sequence sequence, Sequence committed_sequence) {
    while (!grants_.empty() && grants_.front().first <= committed_sequence) {
      grants_.pop_front();
    }
    grants_.emplace_back(sequence, directory_id);
  }

  [[nodiscard]] absl::btree_set<InodeId> list_directories_after(Sequence committed_sequence) const {
    absl::btree_set<InodeId> directory_ids;
    for (const auto& [sequence, directory_id] : grants_) {
      if (sequence > committed_sequence) {
        directory_ids.insert(directory_id);
      }
    }
    return directory_ids;
  }

 private:
  std::deque<std::pair<Sequence, InodeId>> grants_;  // Ascending.
};

}  // namespace epochfs::client
