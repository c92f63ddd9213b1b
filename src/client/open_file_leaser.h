#pragma once

#include <map>
#include <vector>

#include "base/lifetime.h"
#include "client/operation/operation_queue.h"

namespace epochfs::client {

// Leases the files that are open when a session starts. Only a lease keeps a shard from destroying
// a file whose last name another session removes, and only its release starts a watch.
class OpenFileLeaser {
 public:
  // `upper_cache` may be null. `on_leased` runs as a later task, once each of `inode_ids` is leased
  // or has failed, unless that list is empty.
  OpenFileLeaser(Runtime& runtime, OperationQueue& operations, std::vector<InodeId> inode_ids,
                 UpperCache* upper_cache, bool knows_open_files, Task on_leased);
  OpenFileLeaser(const OpenFileLeaser&) = delete;
  OpenFileLeaser& operator=(const OpenFileLeaser&) = delete;
  ~OpenFileLeaser();

  [[nodiscard]] bool has_leased_files() const { return operation_ids_.empty(); }
  // Whether the UpperCache may lack a change of an open file that preceded this session. That ends
  // after a timeout, so that a file of a cut office does not block the mount.
  [[nodiscard]] bool is_updating_files() const {
    return outdated_count_ != 0 && runtime_.get_time() < update_deadline_;
  }

 private:
  void start_operations();
  void update_file(InodeId inode_id);
  void update_next_directory();

  Runtime& runtime_;
  OperationQueue& operations_;
  UpperCache* upper_cache_;
  Task on_leased_;
  size_t max_operation_count_;
  std::vector<InodeId> remaining_ids_;
  size_t outdated_count_;
  TimePoint update_deadline_;
  std::vector<InodeId> watched_ids_;  // Not yet updated.
  std::map<InodeId, Client::OperationId> operation_ids_;
  Lifetime lifetime_;
};

}  // namespace epochfs::client
