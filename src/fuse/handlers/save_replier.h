#pragma once

#include "fuse/transport/libfuse.h"
#include "net/threaded_runtime.h"

namespace epochfs::fuse {

// Answers the requests whose save has completed. While a program such as tar saves one file after
// another, it keeps the daemon's threads from sleeping through each sync of the edges. Follows the
// threading rule of its Runtime.
class SaveReplier {
 public:
  SaveReplier(net::ThreadedRuntime& runtime, bool may_poll)
      : runtime_(runtime), may_poll_(may_poll) {}

  void reply_to_save(fuse_req_t handle);

 private:
  net::ThreadedRuntime& runtime_;
  const bool may_poll_;
  TimePoint last_save_time_;
};

}  // namespace epochfs::fuse
