#pragma once

#include "fuse/libfuse.h"
#include "net/threaded_runtime.h"

namespace epochfs {

// Answers the requests whose save has completed. While a program such as tar saves one file after
// another, it keeps the daemon's threads from sleeping through each sync of the edges. Follows the
// threading rule of its Runtime.
class SaveReplier {
 public:
  SaveReplier(ThreadedRuntime& runtime, bool may_poll) : runtime_(runtime), may_poll_(may_poll) {}

  void reply_to_save(fuse_req_t handle);

 private:
  ThreadedRuntime& runtime_;
  const bool may_poll_;
  TimePoint last_save_time_;
};

}  // namespace epochfs
