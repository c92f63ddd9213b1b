#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "model/identifiers.h"
#include "model/space.h"
#include "proto/model.pb.h"

namespace epochfs {

// Reduces consecutive change sets of one session to their net effect. Applying the result gives the
// same state as applying them one by one.
//
// It parses only the objects that change repeatedly and survive. Most are copied or dropped.
class ChangeSetFolder {
 public:
  // `change_set` must parse as a proto::ChangeSet, start right after the previous one, and outlive
  // this object.
  void append_change_set(std::string_view change_set);
  // Drops the appended changes of the objects in `inode_ids`, which is ascending.
  void remove_objects(const std::vector<InodeId>& inode_ids);
  [[nodiscard]] std::string take_serialized_result() &&;
  [[nodiscard]] proto::ChangeSet take_result() &&;

 private:
  struct SerializedChange {
    InodeId inode_id = 0;
    std::string_view bytes;
    bool is_creation = true;
    bool is_unreferenced = false;
  };

  [[nodiscard]] static SerializedChange index_change(std::string_view bytes);

  Sequence first_sequence_ = 0;
  Sequence last_sequence_ = 0;
  std::vector<SerializedChange> changes_;  // Oldest first.
  absl::btree_map<ShardId, Space> charges_;
};

}  // namespace epochfs
