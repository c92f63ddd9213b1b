#pragma once

#include <sys/types.h>

namespace epochfs::system {

// Proves that a thread has left the kernel, by a perf event that samples only user mode.
class UserModeSampler {
 public:
  explicit UserModeSampler(pid_t thread_id);
  UserModeSampler(const UserModeSampler&) = delete;
  UserModeSampler& operator=(const UserModeSampler&) = delete;
  ~UserModeSampler();

  // False if the thread has exited, or if the kernel refuses the event.
  [[nodiscard]] bool is_valid() const;
  // Whether the thread has been seen in user mode since the construction.
  [[nodiscard]] bool has_sample() const;

 private:
  void* ring_buffer_;
};

}  // namespace epochfs::system
