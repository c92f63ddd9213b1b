#pragma once

#include <cstdint>
#include <string>

#include "client/store/entry_table.h"

namespace epochfs::client {

// The orders in which programs visit the children of a directory. `find` and `rm` sort a large
// directory by inode id, and shells and `rsync` by name.
enum class VisitOrder : uint8_t { kPosition, kInodeId, kName };

// The entry that a program visited last, and the order that its latest visits suggest.
class WalkCursor {
 public:
  // Reports a part of a listing.
  void move_to_position(InodeId directory_id, uint64_t position) {
    directory_id_ = directory_id;
    position_ = position;
    child_id_ = 0;
    inode_id_run_length_ = name_run_length_ = 0;
  }

  void move_to_child(InodeId directory_id, const EntryName& name, InodeId child_id) {
    const bool is_sibling = directory_id == directory_id_;
    if (is_sibling && child_id == child_id_) {
      return;
    }
    inode_id_run_length_ = is_sibling && child_id > child_id_ ? inode_id_run_length_ + 1 : 0;
    name_run_length_ = is_sibling && name.name > name_ ? name_run_length_ + 1 : 0;
    directory_id_ = directory_id;
    position_ = name.position;
    child_id_ = child_id;
    name_ = name.name;
  }

  [[nodiscard]] InodeId get_directory_id() const { return directory_id_; }
  // After a listing only the position is valid, and the child's id is 0.
  [[nodiscard]] EntryTable::Entry get_entry() const { return {position_, {child_id_}, name_}; }
  [[nodiscard]] VisitOrder get_order() const {
    if (inode_id_run_length_ >= kOrderedRunLength && inode_id_run_length_ >= name_run_length_) {
      return VisitOrder::kInodeId;
    }
    return name_run_length_ >= kOrderedRunLength ? VisitOrder::kName : VisitOrder::kPosition;
  }

 private:
  // Random visits ascend this many times in a row with a probability of 1 in 720.
  static constexpr uint64_t kOrderedRunLength = 5;

  InodeId directory_id_ = 0;
  uint64_t position_ = 0;
  InodeId child_id_ = 0;
  std::string name_;
  uint64_t inode_id_run_length_ = 0;
  uint64_t name_run_length_ = 0;
};

}  // namespace epochfs::client
