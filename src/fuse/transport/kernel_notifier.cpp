#include "fuse/transport/kernel_notifier.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <climits>
#include <csignal>
#include <fstream>
#include <memory>
#include <utility>

#include "base/file_descriptor.h"
#include "base/thread_name.h"
#include "base/thread_scheduling.h"
#include "base/thread_start.h"
#include "fuse/process/call_registers.h"
#include "fuse/process/path_arguments.h"
#include "fuse/transport/cached_attributes.h"
#include "fuse/transport/notifications.h"
#include "fuse/transport/permission_check_proof.h"
#include "fuse/transport/thread_state.h"
#include "runtime/once_task.h"
#include "system/mount_point_names.h"

namespace epochfs::fuse {
namespace {

using namespace std::chrono_literals;

// Beyond this many threads, the pool grows only if no job starts for kBlockedPoolTimeout.
constexpr size_t kEagerThreadCount = 8;
constexpr Duration kBlockedPoolTimeout = 1ms;
// A rename that waits for a disconnected office can hold the lock that a lookup needs for long, so
// the interval grows by this much with each attempt.
constexpr Duration kRetryIntervalStep = 1us;
// After a lazy unmount, a close can remove the last mount. It then waits for a running sync(2),
// whose SYNCFS may be waiting for the write-back of that descriptor.
constexpr Duration kCloseTimeout = 1s;

bool send_inode_notification(const FuseChannel& channel, InodeId inode_id) {
  return send_inode_invalidation(fuse_session_fd(channel.get_session()),
                                 channel.get_node_id(inode_id), std::nullopt);
}

// Whether the file may have an F_SETLEASE, whose holder gets SIGIO at each open.
bool may_have_file_lease(dev_t device_number, InodeId inode_id) {
  const std::string file_text =
      fmt::format(" {:02x}:{:02x}:{} ", major(device_number), minor(device_number), inode_id);
  std::ifstream locks("/proc/locks");
  for (std::string line; std::getline(locks, line);) {
    if (absl::StrContains(line, file_text) &&
        (absl::StrContains(line, " LEASE ") || absl::StrContains(line, " DELEG "))) {
      return true;
    }
  }
  return !locks.eof();
}

// With O_NONBLOCK, the open fails instead of waiting for the holder of an F_SETLEASE. A descriptor
// with O_ACCMODE neither reads nor writes, so it prevents no later lease. But it needs both rights.
FileDescriptor open_for_write_back(const FuseChannel& channel, InodeId inode_id) {
  const auto open_file = [&](int access_mode) {
    return channel.get_locator().open_file(inode_id, channel.get_node_id(inode_id),
                                           access_mode | O_NONBLOCK);
  };
  FileDescriptor file = open_file(O_ACCMODE);
  return file.is_valid() || errno == EWOULDBLOCK ? std::move(file) : open_file(O_RDONLY);
}

bool is_sleeping_in_notification(pid_t thread_id) {
  return parse_call_registers(read_call_text(thread_id)).value_or(CallRegisters{}).number ==
         SYS_writev;
}

// Sets errno after a failure. `path` may exceed PATH_MAX.
FileDescriptor open_long_path(const FileDescriptor& directory, std::string_view path) {
  const open_how options{.flags = O_PATH | O_CLOEXEC,
                         .resolve = RESOLVE_NO_SYMLINKS | RESOLVE_NO_XDEV};
  const std::string prefix(
      path.substr(0, path.size() < PATH_MAX ? path.size() : path.rfind('/', PATH_MAX - 1)));
  FileDescriptor file(static_cast<int>(
      syscall(SYS_openat2, directory.get(), prefix.c_str(), &options, sizeof(options))));
  if (!file.is_valid() || prefix.size() == path.size()) {
    return file;
  }
  return open_long_path(file, path.substr(prefix.size() + 1));
}

}  // namespace

KernelNotifier::KernelNotifier(net::ThreadedRuntime& runtime, const FuseChannel& channel)
    : runtime_(runtime), channel_(channel), completion_thread_([this] { run_completions(); }) {}

void KernelNotifier::stop_threads() {
  {
    const MutexLock lock(mutex_);
    if (is_stopping_.exchange(true)) {
      return;
    }
  }
  state_changed_.notify_all();
  job_added_.notify_all();
  completion_thread_.join();
  for (std::jthread& thread : job_threads_) {
    thread.join();
  }
}

void KernelNotifier::invalidate_inode(InodeId inode_id) {
  send_inode_notification(channel_, inode_id);
}

void KernelNotifier::invalidate_inodes(std::vector<InodeId> inode_ids,
                                       std::vector<pid_t> thread_ids, InodeListCallback on_done) {
  submit_job([this, inode_ids = std::move(inode_ids), thread_ids = std::move(thread_ids),
              on_done = std::move(on_done)]() mutable -> Task {
    wait_for_threads(thread_ids);
    std::vector<InodeId> missing_ids;
    for (const InodeId inode_id : inode_ids) {
      if (!send_inode_notification(channel_, inode_id)) {
        missing_ids.push_back(inode_id);
      }
    }
    return std::bind_front(std::move(on_done), std::move(missing_ids));
  });
}

void KernelNotifier::invalidate_pages(InodeId inode_id, std::vector<ByteRange> ranges,
                                      bool may_be_dirty, std::vector<pid_t> thread_ids,
                                      Task on_done) {
  submit_job([this, inode_id, may_be_dirty, ranges = std::move(ranges),
              thread_ids = std::move(thread_ids), on_done = std::move(on_done)]() mutable {
    wait_for_threads(thread_ids);
    for (const ByteRange& range : ranges) {
      send_inode_invalidation(get_device(), channel_.get_node_id(inode_id), range);
    }
    if (may_be_dirty) {
      channel_.wait_for_queued_requests(inode_id);
    }
    return std::move(on_done);
  });
}

// Without all three flags, the kernel may skip pages. The first call can fail for an earlier error.
void KernelNotifier::write_back_pages(InodeId inode_id, std::function<void(bool)> on_done) {
  submit_job([this, inode_id, on_done = std::move(on_done)]() -> Task {
    if (may_have_file_lease(channel_.get_locator().get_device_number(), inode_id)) {
      return std::bind_front(on_done, false);
    }
    const auto file = std::make_shared<FileDescriptor>(open_for_write_back(channel_, inode_id));
    const auto write_pages = [&] {
      return sync_file_range(file->get(), 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT) == 0;
    };
    const bool is_written = write_pages();
    const Task finish_once = make_once_task(std::bind_front(on_done, is_written || write_pages()));
    return [this, file, finish_once] {
      runtime_.start_timer(kCloseTimeout, finish_once);
      submit_job([file, completion = finish_once] {
        *file = {};
        return Task(completion);
      });
    };
  });
}

void KernelNotifier::read_cached_data(InodeId inode_id, ByteRange range,
                                      std::vector<pid_t> thread_ids, DataCallback on_done) {
  submit_job([=, this, thread_ids = std::move(thread_ids), on_done = std::move(on_done)]() -> Task {
    wait_for_threads(thread_ids);
    return std::bind_front(on_done, channel_.read_cached_data(inode_id, range));
  });
}

void KernelNotifier::expire_names(InodeId parent_id, std::vector<std::string> names, Task on_done) {
  submit_lock_job(parent_id, [this, parent_id, names = std::move(names),
                              on_done = std::move(on_done)]() mutable {
    for (const std::string& name : names) {
      send_entry_invalidation(get_device(), channel_.get_node_id(parent_id), name,
                              /*is_expire_only=*/true);
    }
    return std::move(on_done);
  });
}

void KernelNotifier::drop_names(uint64_t parent_node_id, std::vector<std::string> names,
                                Task on_done) {
  submit_lock_job(parent_node_id, [this, parent_node_id, names = std::move(names),
                                   on_done = std::move(on_done)]() mutable {
    for (const std::string& name : names) {
      send_entry_invalidation(get_device(), parent_node_id, name, /*is_expire_only=*/false);
    }
    return std::move(on_done);
  });
}

// The job can follow an earlier one, which then sleeps on the lock in its place.
std::function<bool()> KernelNotifier::pass_inode_lock(InodeId inode_id, Task on_done) {
  const auto is_done = std::make_shared<std::atomic<bool>>(false);
  submit_lock_job(inode_id, [=, this, on_done = std::move(on_done)] {
    send_entry_invalidation(get_device(), channel_.get_node_id(inode_id), ".",
                            /*is_expire_only=*/true);
    *is_done = true;
    return on_done;
  });
  return [=, this] {
    const pid_t sender_id = get_lock_job_thread(inode_id);
    return is_sleeping_in_notification(sender_id) && get_lock_job_thread(inode_id) == sender_id &&
           !*is_done;
  };
}

// Before Linux 6.18, only dropping a dentry releases its inode. That detaches what is mounted on
// it, and makes getcwd fail below it.
void KernelNotifier::release_inodes(std::vector<UnusedInode> inodes) {
  submit_job([this, inodes = std::move(inodes)]() -> Task {
    std::vector<InodeId> inode_ids(inodes.size());
    std::ranges::transform(inodes, inode_ids.begin(), &UnusedInode::inode_id);
    if (!send_prune_notification(get_device(), inode_ids) &&
        std::ranges::any_of(inodes, &UnusedInode::parent_id)) {
      const std::set<std::string> mount_point_names = system::list_mount_point_names();
      for (const UnusedInode& inode : inodes) {
        if (inode.parent_id != 0 && !mount_point_names.contains(inode.name)) {
          submit_lock_job(inode.parent_id, [this, inode]() -> Task {
            send_entry_invalidation(get_device(), channel_.get_node_id(inode.parent_id), inode.name,
                                    /*is_expire_only=*/false);
            return nullptr;
          });
        }
      }
    }
    return nullptr;
  });
}

// The notification can sleep on the page of a held READ, but only after it has raised the size. So
// whichever job first sees it return or sleep reports the completion.
void KernelNotifier::raise_size(InodeId inode_id, uint64_t size_bytes, Task on_done) {
  const auto sender_id = std::make_shared<std::atomic<pid_t>>(0);
  const auto is_done = std::make_shared<std::atomic<bool>>(false);
  submit_job([=, this] {
    const int device = get_device();
    const uint64_t node_id = channel_.get_node_id(inode_id);
    *sender_id = gettid();
    send_size_notification(device, node_id, size_bytes);
    return is_done->exchange(true) ? nullptr : on_done;
  });
  submit_job([=, this] {
    while (!*is_done && !is_stopping_ && !is_sleeping_in_notification(*sender_id)) {
      std::this_thread::sleep_for(kSleepPollInterval);
    }
    return is_done->exchange(true) ? nullptr : on_done;
  });
}

void KernelNotifier::refresh_attributes(InodeId inode_id, pid_t thread_id,
                                        const KernelAttributes& expected, AttributeCallback on_done,
                                        Task on_returned) {
  submit_job(
      [=, this, on_done = std::move(on_done), on_returned = std::move(on_returned)]() -> Task {
        std::shared_future<void> call;
        const std::optional<KernelAttributes> attributes = refresh_cached_attributes(
            channel_.get_locator().open_inode(inode_id, channel_.get_node_id(inode_id), thread_id),
            expected, call);
        return [=, this] {
          on_done(attributes);
          if (!call.valid()) {
            on_returned();
            return;
          }
          submit_job([call, on_returned] {
            call.wait();
            return on_returned;
          });
        };
      });
}

// The lookup stays on this mount, because another file system could return ESTALE for ever. At a
// mount point, it continues in a clone of this mount, which has no other mounts beneath it.
void KernelNotifier::look_up_path(std::string path, PathCallback on_done) {
  submit_job([this, path = std::move(path), on_done = std::move(on_done)]() -> Task {
    FileDescriptor root = channel_.get_locator().open_root();
    const auto file = std::make_shared<FileDescriptor>();
    for (Duration interval{}; !is_stopping_; interval += kRetryIntervalStep) {
      *file = open_long_path(root, path);
      if (!file->is_valid() && errno == EXDEV) {
        root = FileDescriptor(
            open_tree(root.get(), "", OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_EMPTY_PATH));
      } else if (file->is_valid() || errno != ESTALE) {
        break;
      }
      std::this_thread::sleep_for(interval);
    }
    struct statx status{};
    statx(file->get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status);
    // The last reference to an inode can wait for its pages.
    const Job close_file = [file]() -> Task {
      *file = {};
      return nullptr;
    };
    return std::bind_front(on_done, status.stx_ino, [this, close_file] { submit_job(close_file); });
  });
}

void KernelNotifier::read_arguments(const SystemCall& call, PathListCallback on_done) {
  submit_job([call, on_done = std::move(on_done)]() -> Task {
    return std::bind_front(on_done, read_path_arguments(call.thread_id, call.registers));
  });
}

void KernelNotifier::look_up_arguments(const SystemCall& call, std::function<void(bool)> on_done) {
  submit_job([this, call, on_done = std::move(on_done)]() -> Task {
    return std::bind_front(on_done, walk_path_arguments(channel_.get_locator().get_device_number(),
                                                        call.thread_id, call.registers));
  });
}

void KernelNotifier::run_inspection(Task work, Task on_done) {
  submit_job([work = std::move(work), on_done = std::move(on_done)]() mutable {
    work();
    return std::move(on_done);
  });
}

std::set<std::filesystem::path> KernelNotifier::list_mount_point_paths() const {
  return system::list_mount_point_paths();
}

bool KernelNotifier::is_own_thread(pid_t thread_id) const {
  return thread_id != 0 && tgkill(getpid(), thread_id, 0) == 0;
}

bool KernelNotifier::is_opening_file(pid_t thread_id) const {
  return channel_.get_locator().is_opening_file(thread_id);
}

bool KernelNotifier::is_checking_permission(pid_t thread_id) const {
  return fuse::is_checking_permission(thread_id);
}

SystemCall KernelNotifier::read_system_call(pid_t thread_id) const {
  return fuse::read_system_call(thread_id);
}

void KernelNotifier::wait_for_threads(const std::vector<pid_t>& thread_ids) const {
  channel_.wait_for_replies();
  wait_for_sleep_or_return(thread_ids, is_stopping_);
}

void KernelNotifier::submit_job(Job job) {
  const MutexLock lock(mutex_);
  jobs_.push_back(std::move(job));
  if (jobs_.size() <= idle_thread_count_) {
    job_added_.notify_one();
  } else if (job_threads_.size() < kEagerThreadCount) {
    start_thread();
  } else {
    state_changed_.notify_one();
  }
}

void KernelNotifier::submit_lock_job(InodeId inode_id, Job job) {
  {
    const MutexLock lock(mutex_);
    if (const auto [entry, is_first] = lock_jobs_.try_emplace(inode_id); !is_first) {
      entry->second.later_jobs.push_back(std::move(job));
      return;
    }
  }
  start_lock_job(inode_id, std::move(job));
}

pid_t KernelNotifier::get_lock_job_thread(InodeId inode_id) {
  const MutexLock lock(mutex_);
  const auto queue = lock_jobs_.find(inode_id);
  return queue == lock_jobs_.end() ? 0 : queue->second.thread_id;
}

void KernelNotifier::start_lock_job(InodeId inode_id, Job job) {
  submit_job([this, inode_id, job = std::move(job)] {
    {
      const MutexLock lock(mutex_);
      lock_jobs_.at(inode_id).thread_id = gettid();
    }
    Task completion = job();
    Job next_job;
    {
      const MutexLock lock(mutex_);
      auto& [thread_id, jobs] = lock_jobs_.at(inode_id);
      thread_id = 0;
      if (jobs.empty()) {
        lock_jobs_.erase(inode_id);
        return completion;
      }
      next_job = std::move(jobs.front());
      jobs.pop_front();
    }
    start_lock_job(inode_id, std::move(next_job));
    return completion;
  });
}

// After a failure the job stays queued, and the completion thread tries again.
void KernelNotifier::start_thread() {
  if (auto thread =
          is_stopping_ ? std::nullopt : try_start_thread([this](const auto&) { run_jobs(); })) {
    ++idle_thread_count_;
    job_threads_.push_back(*std::move(thread));
  } else {
    state_changed_.notify_one();
  }
}

void KernelNotifier::run_jobs() {
  set_thread_name("fuse-invalidate");
  reset_thread_scheduling();
  const MutexLock lock(mutex_);
  while (true) {
    job_added_.wait(mutex_, [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
      return is_stopping_ || !jobs_.empty();
    });
    if (is_stopping_) {
      return;
    }
    const Job job = std::move(jobs_.front());
    jobs_.pop_front();
    ++started_job_count_;
    --idle_thread_count_;
    mutex_.unlock();
    Task completion = job();
    mutex_.lock();
    ++idle_thread_count_;
    if (completion) {
      completions_.push_back(std::move(completion));
      state_changed_.notify_one();
    }
  }
}

// Also grows the pool, because a queued job may be what the blocked ones are waiting for.
void KernelNotifier::run_completions() {
  set_thread_name("fuse-notify");
  const MutexLock lock(mutex_);
  const auto has_completions = [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return is_stopping_ || !completions_.empty();
  };
  const auto has_backlog = [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return jobs_.size() > idle_thread_count_;
  };
  while (true) {
    state_changed_.wait(mutex_, [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
      return has_completions() || has_backlog();
    });
    const uint64_t started_job_count = started_job_count_;
    if (!state_changed_.wait_for(mutex_, kBlockedPoolTimeout, has_completions)) {
      if (started_job_count == started_job_count_ && idle_thread_count_ == 0) {
        start_thread();
      }
      continue;
    }
    if (is_stopping_) {
      return;
    }
    std::vector<Task> completions = std::exchange(completions_, {});
    mutex_.unlock();
    runtime_.run_serialized([&] {
      for (const Task& on_done : std::exchange(completions, {})) {
        on_done();
      }
    });
    mutex_.lock();
  }
}

}  // namespace epochfs::fuse
