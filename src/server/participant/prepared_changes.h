#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <utility>
#include <vector>

#include "model/identifiers.h"
#include "storage/record_store.h"

namespace epochfs::server {

// The changes to hot objects that the shard has validated but not applied. Replicated.
//
// No exclusive lease hides such an object, and its batch may be committed and visible on another
// shard already. So a read waits for the changes that were prepared before it arrived.
class PreparedChanges {
 public:
  explicit PreparedChanges(storage::RecordStore& records);

  void add_change(SessionId session_id, InodeId inode_id);
  // Returns the objects of the removed changes.
  std::vector<InodeId> remove_changes(SessionId session_id);

  // Each added change gets a higher number.
  [[nodiscard]] uint64_t get_last_number() const { return last_number_; }
  // Returns the sessions with a change to `inode_id` whose number is at most `max_number`.
  [[nodiscard]] std::vector<SessionId> list_sessions(InodeId inode_id, uint64_t max_number) const;

 private:
  storage::RecordStore& records_;
  absl::btree_map<std::pair<InodeId, SessionId>, uint64_t> numbers_;
  absl::btree_map<SessionId, std::vector<InodeId>> inode_ids_by_session_;
  uint64_t last_number_ = 0;
};

}  // namespace epochfs::server
