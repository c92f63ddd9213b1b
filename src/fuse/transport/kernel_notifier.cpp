#include "fuse/transport/kernel_notifier.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <utility>

#include "base/probe.h"
#include "base/thread_name.h"
#include "fuse/transport/kernel_protocol.h"
#include "fuse/transport/thread_state.h"

namespace epochfs::fuse {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxBlockingThreadCount = 32;
constexpr off_t kNoPagesOffset = -1;
// CPU time in which a woken thread has applied any reply.
constexpr Duration kReplyCpuTime = 200us;
constexpr Duration kSchedulingPollInterval = 200us;
constexpr Duration kMaxSchedulingWait = 500ms;
// Stands in for the inspection of a thread in another PID namespace.
constexpr Duration kUnknownThreadWait = 20ms;

// A thread was woken by its reply. It has applied the reply once it sleeps again or has run.
void wait_for_threads(const std::vector<pid_t>& thread_ids) {
  std::vector<std::pair<pid_t, Duration>> pending;
  for (const pid_t thread_id : thread_ids) {
    if (thread_id == 0) {
      std::this_thread::sleep_for(kUnknownThreadWait);
    } else {
      pending.emplace_back(thread_id, read_thread_cpu_time(thread_id).value_or(Duration::zero()));
    }
  }
  const auto has_applied_reply = [](const auto& thread) {
    const std::optional<ThreadStatus> status = read_thread_status(thread.first);
    return !status || !status->is_runnable ||
           read_thread_cpu_time(thread.first) >= thread.second + kReplyCpuTime;
  };
  const auto deadline = std::chrono::steady_clock::now() + kMaxSchedulingWait;
  while (std::chrono::steady_clock::now() < deadline) {
    std::erase_if(pending, has_applied_reply);
    if (pending.empty()) {
      return;
    }
    PROBE("fuse.reply_in_flight");
    std::this_thread::sleep_for(kSchedulingPollInterval);
  }
}

// A thread that waits for a kernel lock cannot be killed. If it shared the descriptors of a killed
// daemon, they would stay open, the request that holds the lock would never fail, and neither would
// ever end. So the thread keeps only the standard streams and its own clone of the FUSE device.
void isolate_descriptors(int device_descriptor) {
  if (unshare(CLONE_FILES) != 0) {
    return;
  }
  const int clone_descriptor = open("/dev/fuse", O_RDWR | O_CLOEXEC);
  auto source = static_cast<uint32_t>(device_descriptor);
  if (clone_descriptor >= 0 && ioctl(clone_descriptor, FUSE_DEV_IOC_CLONE, &source) == 0) {
    dup2(clone_descriptor, device_descriptor);
  }
  close_range(STDERR_FILENO + 1, source - 1, 0);
  close_range(source + 1, UINT32_MAX, 0);
}

}  // namespace

KernelNotifier::KernelNotifier(net::ThreadedRuntime& runtime, const FuseChannel& channel)
    : runtime_(runtime),
      channel_(channel),
      nonblocking_thread_([this] { run_nonblocking_jobs(); }) {}

void KernelNotifier::stop_threads() {
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(is_stopping_, true)) {
      return;
    }
  }
  nonblocking_work_.notify_all();
  blocking_work_.notify_all();
  nonblocking_thread_.join();
  for (std::thread& thread : blocking_threads_) {
    thread.join();
  }
}

void KernelNotifier::invalidate_attributes(InodeId inode_id) {
  fuse_lowlevel_notify_inval_inode(channel_.get_session(), inode_id, kNoPagesOffset, 0);
}

// A store that does not start at a page boundary leaves its page invalid.
void KernelNotifier::raise_size(InodeId inode_id, uint64_t size_bytes) {
  char byte = 0;
  fuse_bufvec data{.count = 1, .buf = {{.size = sizeof(byte), .mem = &byte}}};
  fuse_lowlevel_notify_store(channel_.get_session(), inode_id, static_cast<off_t>(size_bytes - 1),
                             &data, FUSE_BUF_NO_SPLICE);
}

void KernelNotifier::invalidate_inodes(std::vector<InodeNotification> inodes,
                                       std::vector<pid_t> thread_ids, Task on_done) {
  Task work = [this, inodes = std::move(inodes), thread_ids = std::move(thread_ids)] {
    channel_.wait_for_replies();
    wait_for_threads(thread_ids);
    for (const InodeNotification& inode : inodes) {
      fuse_lowlevel_notify_inval_inode(channel_.get_session(), inode.inode_id,
                                       inode.drops_listing ? 0 : kNoPagesOffset, 0);
    }
  };
  const std::lock_guard lock(mutex_);
  nonblocking_jobs_.push_back({std::move(work), std::move(on_done)});
  nonblocking_work_.notify_one();
}

void KernelNotifier::invalidate_pages(InodeId inode_id, Task on_done) {
  submit_blocking_job({[this, inode_id] {
                         fuse_lowlevel_notify_inval_inode(channel_.get_session(), inode_id, 0, 0);
                       },
                       std::move(on_done)});
}

void KernelNotifier::invalidate_names(InodeId parent_id, std::vector<NameNotification> names,
                                      Task on_done) {
  Task work = [this, parent_id, names = std::move(names)] {
    for (const NameNotification& entry : names) {
      fuse_lowlevel_notify_expire_entry(
          channel_.get_session(), parent_id, entry.name.c_str(), entry.name.size(),
          entry.is_expire_only ? FUSE_LL_EXPIRE_ONLY : fuse_expire_flags{});
    }
  };
  submit_blocking_job({std::move(work), std::move(on_done)});
}

void KernelNotifier::prune_inodes(std::vector<InodeId> inode_ids) {
  submit_blocking_job({[this, inode_ids = std::move(inode_ids)] {
                         send_prune_notification(fuse_session_fd(channel_.get_session()),
                                                 inode_ids);
                       },
                       [] {}});
}

void KernelNotifier::request_attributes(pid_t thread_id, InodeId inode_id, Task on_done) {
  Task work = [this, thread_id, inode_id] {
    // The call can wait, unkillably, for a page whose READ is still queued. That READ fails only
    // once every clone of the FUSE device is closed, so the waiting thread must hold none.
    std::thread([&] {
      close_range(STDERR_FILENO + 1, UINT32_MAX, CLOSE_RANGE_UNSHARE);
      if (!stat_descriptor(thread_id, inode_id)) {
        stat_cached_inode(channel_.get_mount_path(), inode_id);
      }
    }).join();
  };
  submit_blocking_job({std::move(work), std::move(on_done)}, /*is_urgent=*/true);
}

bool KernelNotifier::is_own_thread(pid_t thread_id) const {
  return thread_id != 0 && tgkill(getpid(), thread_id, 0) == 0;
}

void KernelNotifier::submit_blocking_job(Job job, bool is_urgent) {
  const std::lock_guard lock(mutex_);
  blocking_jobs_.insert(is_urgent ? blocking_jobs_.begin() : blocking_jobs_.end(), std::move(job));
  if (!is_stopping_ && blocking_jobs_.size() > idle_thread_count_ &&
      (blocking_threads_.size() < kMaxBlockingThreadCount ||
       (is_urgent && idle_thread_count_ <= urgent_job_count_))) {
    ++idle_thread_count_;
    blocking_threads_.emplace_back([this] { run_blocking_jobs(); });
  }
  urgent_job_count_ += is_urgent ? 1 : 0;
  blocking_work_.notify_one();
}

void KernelNotifier::run_nonblocking_jobs() {
  set_thread_name("fuse-notify");
  std::unique_lock lock(mutex_);
  while (true) {
    nonblocking_work_.wait(lock, [this] {
      return is_stopping_ || !nonblocking_jobs_.empty() || !completions_.empty();
    });
    if (is_stopping_) {
      return;
    }
    std::deque<Job> jobs = std::exchange(nonblocking_jobs_, {});
    std::vector<Task> completions = std::exchange(completions_, {});
    lock.unlock();
    for (Job& job : jobs) {
      job.work();
      completions.push_back(std::move(job.on_done));
    }
    runtime_.run_serialized([&] {
      for (const Task& on_done : std::exchange(completions, {})) {
        on_done();
      }
    });
    lock.lock();
  }
}

// These threads cannot enter the runtime, whose descriptors they do not have.
void KernelNotifier::run_blocking_jobs() {
  set_thread_name("fuse-invalidate");
  isolate_descriptors(fuse_session_fd(channel_.get_session()));
  std::unique_lock lock(mutex_);
  while (true) {
    blocking_work_.wait(lock, [this] { return is_stopping_ || !blocking_jobs_.empty(); });
    if (is_stopping_) {
      return;
    }
    Job job = std::move(blocking_jobs_.front());
    blocking_jobs_.pop_front();
    urgent_job_count_ -= urgent_job_count_ != 0 ? 1 : 0;
    --idle_thread_count_;
    lock.unlock();
    job.work();
    lock.lock();
    ++idle_thread_count_;
    completions_.push_back(std::move(job.on_done));
    nonblocking_work_.notify_one();
  }
}

}  // namespace epochfs::fuse
