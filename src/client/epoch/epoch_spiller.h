#pragma once

#include <deque>
#include <memory>

#include "base/lifetime.h"
#include "client/epoch/stored_change_set.h"
#include "client/session_context.h"

namespace epochfs::client {

// Moves epochs to an unnamed file. During a cut, the write-back of mapped pages ignores the limit
// of the backlog. One job runs at a time, so a hung disk blocks only one thread. The file is freed
// with its last epoch.
class EpochSpiller {
 public:
  explicit EpochSpiller(SessionContext& context) : context_(context) {}

  // Spills a new change set if the backlog with it has `backlog_bytes` far beyond its limit.
  void add_change_set(const std::shared_ptr<StoredChangeSet>& change_set, uint64_t backlog_bytes);

 private:
  // Only the running job uses it.
  struct SpillFile {
    std::weak_ptr<const FileDescriptor> descriptor;
    uint64_t size_bytes = 0;
  };

  void start_job();

  SessionContext& context_;
  std::deque<std::weak_ptr<StoredChangeSet>> queue_;
  std::shared_ptr<SpillFile> file_ = std::make_shared<SpillFile>();
  bool is_job_running_ = false;
  Lifetime lifetime_;
};

}  // namespace epochfs::client
