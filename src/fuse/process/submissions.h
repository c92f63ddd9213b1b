#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <vector>

namespace epochfs::fuse {

// The arguments of one read or write.
struct Submission {
  std::optional<int> descriptor;  // Absent for a file that is registered with io_uring.
  bool is_append = false;
  bool is_vectored = false;
  uint64_t offset = 0;  // UINT64_MAX for that of the descriptor.
  uint64_t address = 0;
  uint64_t count = 0;
};

// Returns the reads or the writes in the thread's io_submit and in the submission queues of its
// process. A queue keeps an entry until it is overwritten, whether that is complete or not. Must
// not run under the lock of the handlers.
[[nodiscard]] std::vector<Submission> list_submissions(pid_t thread_id, bool is_write);

}  // namespace epochfs::fuse
