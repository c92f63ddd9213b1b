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
  OpenFileLeaser(Runtime& runtime, OperationQueue& operations, const ReferenceTable& references,
                 UpperCache& upper_cache, bool knows_open_files);
  OpenFileLeaser(const OpenFileLeaser&) = delete;
  OpenFileLeaser& operator=(const OpenFileLeaser&) = delete;
  ~OpenFileLeaser();

 private:
  void start_operations();
  void update_next_directory();

  Runtime& runtime_;
  OperationQueue& operations_;
  UpperCache& upper_cache_;
  size_t max_operation_count_;
  std::vector<InodeId> remaining_ids_;
  std::vector<InodeId> watched_ids_;  // Not yet updated.
  std::map<InodeId, Client::OperationId> operation_ids_;
  Lifetime lifetime_;
};

}  // namespace epochfs::client
