#pragma once

#include <cstdint>
#include <vector>

#include "client/cache/inode.h"

namespace epochfs {

// Detects that a program enters the subdirectories of one directory by ascending inode id, which is
// usually the order of their creation. It tolerates the reordering among parallel processes.
class SiblingOrder {
 public:
  // Reports a lookup in `directory`, or a listing of it.
  void record_visit(const Inode& directory);

  // Returns the directory whose subdirectories are entered in order, or 0.
  [[nodiscard]] InodeId get_parent_id() const { return parent_id_; }
  // Of the subdirectory that was entered last.
  [[nodiscard]] uint64_t get_entry_count() const { return entry_count_; }

 private:
  struct EnteredDirectory {
    InodeId inode_id = 0;
    InodeId parent_id = 0;
  };

  [[nodiscard]] bool are_children_ascending(InodeId parent_id) const;

  std::vector<EnteredDirectory> recent_directories_;  // Distinct, and the oldest first.
  InodeId parent_id_ = 0;
  uint64_t entry_count_ = 0;
};

}  // namespace epochfs
