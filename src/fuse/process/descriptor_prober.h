#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "base/lifetime.h"
#include "fuse/coherence/kernel.h"
#include "fuse/process/descriptors.h"
#include "runtime/runtime.h"

namespace epochfs::fuse {

// Runs jobs that duplicate the descriptors of other processes, and closes the duplicates. Follows
// the threading rule of its Runtime.
class DescriptorProber {
 public:
  struct Probe {
    InodeId inode_id = 0;
    bool expects_duplicates = false;  // It then waits while too many closes are unfinished.
    std::function<std::vector<FileDescriptor>()> work;  // Runs on another thread.
    // Runs as a later task, before the duplicates are closed. Without `is_finished`, `work` is
    // blocked or has not started within the timeout.
    std::function<void(bool is_finished)> on_done;
  };

  // The references must outlive this object.
  DescriptorProber(Runtime& runtime, Kernel& kernel) : runtime_(runtime), kernel_(kernel) {}

  void start_probe(Probe probe);
  // Runs `task` once the earlier probes of the file have closed their duplicates, which delay the
  // RELEASE of their handles.
  void run_after_closes(InodeId inode_id, const Task& task) {
    wait_for_closes(inode_id, last_probe_id_, task);
  }
  // Whether a FLUSH of this thread closes a duplicate.
  [[nodiscard]] bool is_closing_thread(pid_t thread_id) const {
    return unfinished_close_count_ != 0 && kernel_.is_own_thread(thread_id);
  }

 private:
  using ProbeKey = std::pair<InodeId, uint64_t>;

  void run_probe(const ProbeKey& key, Runtime::TimerId timer_id, const Probe& probe);
  void finish_probe(const ProbeKey& key);
  void resume_waiters(const ProbeKey& key);
  void wait_for_closes(InodeId inode_id, uint64_t max_probe_id, const Task& task);

  Runtime& runtime_;
  Kernel& kernel_;
  std::map<ProbeKey, std::vector<Task>> waiters_;  // Of each unfinished probe.
  std::map<uint64_t, Task> deferred_starts_;       // By probe id.
  uint64_t last_probe_id_ = 0;
  size_t unfinished_close_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace epochfs::fuse
