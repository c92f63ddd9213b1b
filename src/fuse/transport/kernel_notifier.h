#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <list>
#include <map>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "fuse/coherence/kernel.h"
#include "fuse/transport/fuse_channel.h"
#include "net/threaded_runtime.h"

namespace epochfs::fuse {

// The Kernel of a real mount. Effects that can block run on a pool of threads, which grows whenever
// all its threads are blocked.
class KernelNotifier final : public Kernel {
 public:
  // The references must outlive this object.
  KernelNotifier(net::ThreadedRuntime& runtime, const FuseChannel& channel);
  ~KernelNotifier() override { stop_threads(); }

  // Drops the queued jobs and waits for the running ones, so `channel` must still answer requests.
  // Afterwards no callback runs. Idempotent. Must not be called from a task.
  void stop_threads();

  void invalidate_inode(InodeId inode_id) override;
  void invalidate_inodes(std::vector<InodeId> inode_ids, std::vector<pid_t> thread_ids,
                         InodeListCallback on_done) override;
  void invalidate_pages(InodeId inode_id, std::vector<ByteRange> ranges, bool may_be_dirty,
                        std::vector<pid_t> thread_ids, Task on_done) override;
  void write_back_pages(InodeId inode_id, std::function<void(bool)> on_done) override;
  void read_cached_data(InodeId inode_id, ByteRange range, std::vector<pid_t> thread_ids,
                        DataCallback on_done) override;
  void expire_names(InodeId parent_id, std::vector<std::string> names, Task on_done) override;
  void drop_names(uint64_t parent_node_id, std::vector<std::string> names, Task on_done) override;
  std::function<bool()> pass_inode_lock(InodeId inode_id, Task on_done) override;
  void release_inodes(std::vector<UnusedInode> inodes) override;
  void raise_size(InodeId inode_id, uint64_t size_bytes, Task on_done) override;
  void refresh_attributes(InodeId inode_id, pid_t thread_id, const KernelAttributes& expected,
                          AttributeCallback on_done, Task on_returned) override;
  void look_up_path(std::string path, PathCallback on_done) override;
  void read_arguments(const SystemCall& call, PathListCallback on_done) override;
  void look_up_arguments(const SystemCall& call, std::function<void(bool)> on_done) override;
  void run_inspection(Task work, Task on_done) override;
  [[nodiscard]] std::set<std::filesystem::path> list_mount_point_paths() const override;
  [[nodiscard]] uint64_t get_node_id(InodeId inode_id) const override {
    return channel_.get_node_id(inode_id);
  }
  [[nodiscard]] bool has_direct_mappings() const override { return channel_.has_direct_mappings(); }
  [[nodiscard]] bool is_own_thread(pid_t thread_id) const override;
  [[nodiscard]] bool is_opening_file(pid_t thread_id) const override;
  [[nodiscard]] bool is_checking_permission(pid_t thread_id) const override;
  [[nodiscard]] SystemCall read_system_call(pid_t thread_id) const override;

 private:
  // Runs on a thread of the pool, and returns a task for the runtime, or nothing.
  using Job = std::function<Task()>;
  struct LockJobQueue {
    pid_t thread_id = 0;  // Runs the first job. 0 until that has started.
    std::list<Job> later_jobs;
  };

  void submit_job(Job job);
  // For a job that waits only for the lock of the inode. Those run in order, so that a lock that
  // stays held blocks one thread.
  void submit_lock_job(InodeId inode_id, Job job);
  // Returns the thread that runs such a job, or 0.
  [[nodiscard]] pid_t get_lock_job_thread(InodeId inode_id);
  void start_lock_job(InodeId inode_id, Job job);
  // Requires `mutex_`.
  void start_thread() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void run_jobs();
  void run_completions();
  void wait_for_threads(const std::vector<pid_t>& thread_ids) const;
  [[nodiscard]] int get_device() const { return fuse_session_fd(channel_.get_session()); }

  net::ThreadedRuntime& runtime_;
  const FuseChannel& channel_;

  Mutex mutex_;
  std::condition_variable_any job_added_;
  std::condition_variable_any state_changed_;
  std::deque<Job> jobs_ ABSL_GUARDED_BY(mutex_);
  // For each inode with a submitted lock job.
  std::map<InodeId, LockJobQueue> lock_jobs_ ABSL_GUARDED_BY(mutex_);
  std::vector<Task> completions_ ABSL_GUARDED_BY(mutex_);
  size_t idle_thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t started_job_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::atomic<bool> is_stopping_ = false;
  std::vector<std::jthread> job_threads_;
  std::thread completion_thread_;
};

}  // namespace epochfs::fuse
