#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "fuse/coherence/notifier.h"
#include "fuse/transport/fuse_channel.h"
#include "net/threaded_runtime.h"

namespace epochfs::fuse {

// The Notifier of a real mount. One thread sends the notifications that take no kernel lock and
// delivers all completions. A pool that grows on demand sends those that can block.
class KernelNotifier final : public Notifier {
 public:
  // The references must outlive this object.
  KernelNotifier(net::ThreadedRuntime& runtime, const FuseChannel& channel);
  ~KernelNotifier() override { stop_threads(); }

  // Drops the queued jobs and waits for the running ones, so `channel` must still answer requests.
  // Afterwards no callback runs. Idempotent. Must not be called from a task.
  void stop_threads();

  void invalidate_attributes(InodeId inode_id) override;
  void raise_size(InodeId inode_id, uint64_t size_bytes) override;
  void invalidate_inodes(std::vector<InodeNotification> inodes, std::vector<pid_t> thread_ids,
                         Task on_done) override;
  void invalidate_pages(InodeId inode_id, Task on_done) override;
  void invalidate_names(InodeId parent_id, std::vector<NameNotification> names,
                        Task on_done) override;
  void prune_inodes(std::vector<InodeId> inode_ids) override;
  void request_attributes(pid_t thread_id, InodeId inode_id, Task on_done) override;
  [[nodiscard]] bool is_own_thread(pid_t thread_id) const override;

 private:
  struct Job {
    Task work;
    Task on_done;
  };

  // An urgent job gets a thread at once, because the running jobs may be waiting for it.
  void submit_blocking_job(Job job, bool is_urgent = false);
  void run_nonblocking_jobs();
  void run_blocking_jobs();

  net::ThreadedRuntime& runtime_;
  const FuseChannel& channel_;

  std::mutex mutex_;
  std::condition_variable nonblocking_work_;
  std::condition_variable blocking_work_;
  std::deque<Job> nonblocking_jobs_;
  std::deque<Job> blocking_jobs_;
  std::vector<Task> completions_;
  size_t idle_thread_count_ = 0;
  size_t urgent_job_count_ = 0;  // At the front of `blocking_jobs_`.
  bool is_stopping_ = false;
  std::vector<std::thread> blocking_threads_;
  std::thread nonblocking_thread_;
};

}  // namespace epochfs::fuse
