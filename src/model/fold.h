#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>

#include "model/identifiers.h"
#include "model/space.h"
#include "proto/model.pb.h"

namespace epochfs {

// Reduces consecutive change sets of one session to their net effect. Applying the result gives the
// same state as applying them one by one.
class ChangeSetFolder {
 public:
  ChangeSetFolder();
  ~ChangeSetFolder();

  // `change_set` must be valid, and must start right after the previous one.
  void append_change_set(proto::ChangeSet change_set);
  [[nodiscard]] proto::ChangeSet take_result() &&;

 private:
  class ObjectLog;

  Sequence first_sequence_ = 0;
  Sequence last_sequence_ = 0;
  absl::btree_map<InodeId, std::unique_ptr<ObjectLog>> logs_;
  absl::btree_map<ShardId, Space> charges_;
};

// Whether `change` both creates and destroys its object, which no other session can have seen.
[[nodiscard]] inline bool is_cancelled(const proto::ObjectChange& change) {
  return change.is_unreferenced() && !change.has_expected_version();
}

void add_charges(const absl::btree_map<ShardId, Space>& charges, proto::ChangeSet& change_set);

}  // namespace epochfs
