#pragma once

#include <sys/types.h>

#include <cstdint>
#include <vector>

namespace epochfs::fuse {

enum class TransferKind : uint8_t { kRead, kWrite };

// A read or write through io_submit or io_uring.
struct Submission {
  bool is_append = false;
  bool is_vectored = false;
  uint64_t offset = 0;  // UINT64_MAX for that of the descriptor.
  uint64_t address = 0;
  uint64_t count = 0;
};

// Returns the submissions in the memory of the thread, for any file. They include completed ones.
// Must not run under the lock of the handlers.
[[nodiscard]] std::vector<Submission> list_submissions(pid_t thread_id, TransferKind kind);

}  // namespace epochfs::fuse
