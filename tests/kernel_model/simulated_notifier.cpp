#include "kernel_model/simulated_notifier.h"

#include <fmt/ranges.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <utility>

#include "base/probe.h"
#include "fuse/transport/thread_state.h"
#include "kernel_model/linux/attributes.h"
#include "kernel_model/linux/dentry_cache.h"
#include "kernel_model/linux/notifications.h"
#include "kernel_model/linux/path_calls.h"

namespace epochfs::kernel_model {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 100us;

fuse::KernelAttributes decode_attributes(const Inode& inode, uint32_t min_link_count) {
  return {inode.is_directory() ? 0 : inode.get_size_bytes(), inode.attributes.st_mode & ALLPERMS,
          inode.attributes.st_uid, inode.attributes.st_gid,
          std::min(static_cast<uint32_t>(inode.attributes.st_nlink), min_link_count)};
}

std::set<std::string> get_paths(const fuse::SystemCall& call) {
  const Thread* thread = find_thread(call.thread_id);
  return thread == nullptr ? std::set<std::string>() : thread->paths;
}

bool is_stale(const Result<DentryPointer>& result) {
  return !result && result.error().code == std::errc{ESTALE};
}

}  // namespace

void SimulatedNotifier::invalidate_inode(InodeId inode_id) {
  notify_inode(machine_, inode_id, std::nullopt);
}

void SimulatedNotifier::invalidate_inodes(std::vector<InodeId> inode_ids,
                                          std::vector<pid_t> thread_ids,
                                          InodeListCallback on_done) {
  start_job("invalidate_inodes", [=, this]() -> Task {
    wait_for_threads(thread_ids);
    std::vector<InodeId> missing_ids;
    for (const InodeId inode_id : inode_ids) {
      enter_kernel();
      if (!notify_inode(machine_, inode_id, std::nullopt)) {
        missing_ids.push_back(inode_id);
      }
    }
    return std::bind_front(on_done, missing_ids);
  });
}

void SimulatedNotifier::invalidate_pages(InodeId inode_id, std::vector<ByteRange> ranges,
                                         bool may_be_dirty, std::vector<pid_t> thread_ids,
                                         Task on_done) {
  start_job(fmt::format("invalidate_pages({:x})", inode_id), [=, this] {
    wait_for_threads(thread_ids);
    for (const ByteRange& range : ranges) {
      enter_kernel();
      notify_inode(machine_, inode_id, get_page_range(range.begin, range.end));
    }
    if (may_be_dirty) {
      machine_.connection.wait_for_queued_requests();
    }
    return on_done;
  });
}

// The OPEN and RELEASE of the descriptor change no state, and are omitted.
void SimulatedNotifier::write_back_pages(InodeId inode_id, std::function<void(bool)> on_done) {
  start_job(fmt::format("write_back_pages({:x})", inode_id), [=, this]() -> Task {
    const pid_t thread_id = machine_.scheduler.get_current_thread().id;
    opening_thread_ids_.insert(thread_id);
    std::ignore = check_access(machine_, "", R_OK);
    enter_kernel();
    const InodePointer inode = find_inode(machine_, inode_id);
    const bool is_open = inode && check_permission(*inode, R_OK);
    opening_thread_ids_.erase(thread_id);
    if (is_open) {
      enter_kernel();
      kernel_model::write_back_pages(*inode, kAllPageIndexes);
      std::ignore = take_write_back_error(*inode);
    }
    return std::bind_front(on_done, is_open);
  });
}

void SimulatedNotifier::read_cached_data(InodeId inode_id, ByteRange range,
                                         std::vector<pid_t> thread_ids, DataCallback on_done) {
  start_job(fmt::format("read_cached_data({:x})", inode_id), [=, this]() -> Task {
    wait_for_threads(thread_ids);
    enter_kernel();
    return std::bind_front(on_done, notify_retrieve(machine_, inode_id, range));
  });
}

void SimulatedNotifier::expire_names(InodeId parent_id, std::vector<std::string> names,
                                     Task on_done) {
  start_job(fmt::format("expire_names({:x}/{})", parent_id, fmt::join(names, ",")), [=, this] {
    for (const std::string& name : names) {
      enter_kernel();
      notify_entry(machine_, parent_id, name, /*is_expire_only=*/true);
    }
    return on_done;
  });
}

void SimulatedNotifier::drop_names(uint64_t parent_node_id, std::vector<std::string> names,
                                   Task on_done) {
  start_job(fmt::format("drop_names({:x}/{})", parent_node_id, fmt::join(names, ",")), [=, this] {
    for (const std::string& name : names) {
      enter_kernel();
      notify_entry(machine_, parent_node_id, name, /*is_expire_only=*/false);
    }
    return on_done;
  });
}

std::function<bool()> SimulatedNotifier::pass_inode_lock(InodeId inode_id, Task on_done) {
  const auto sender_id = std::make_shared<pid_t>(0);
  start_job(fmt::format("pass_inode_lock({:x})", inode_id), [=, this] {
    *sender_id = machine_.scheduler.get_current_thread().id;
    notify_entry(machine_, inode_id, ".", /*is_expire_only=*/true);
    *sender_id = 0;
    return on_done;
  });
  return [sender_id] {
    const Thread* sender = find_thread(*sender_id);
    return sender != nullptr && !sender->is_runnable;
  };
}

void SimulatedNotifier::release_inodes(std::vector<fuse::UnusedInode> inodes) {
  start_job("release_inodes", [=, this]() -> Task {
    for (const fuse::UnusedInode& inode : inodes) {
      enter_kernel();
      if (machine_.version >= kPruneVersion) {
        notify_prune(machine_, inode.inode_id);
      } else if (inode.parent_id != 0) {
        notify_entry(machine_, inode.parent_id, inode.name, /*is_expire_only=*/false);
      }
    }
    return nullptr;
  });
}

void SimulatedNotifier::raise_size(InodeId inode_id, uint64_t size_bytes, Task on_done) {
  const auto sender_id = std::make_shared<pid_t>(0);
  start_job(fmt::format("raise_size({:x})", inode_id), [=, this]() -> Task {
    *sender_id = machine_.scheduler.get_current_thread().id;
    notify_size(machine_, inode_id, size_bytes);
    return nullptr;
  });
  start_job("end_of_raise_size", [=, this] {
    machine_.scheduler.wait_until("sleep or return of raise_size", [&] {
      const Thread* sender = find_thread(*sender_id);
      return *sender_id != 0 && (sender == nullptr || !sender->is_runnable);
    });
    return on_done;
  });
}

void SimulatedNotifier::refresh_attributes(InodeId inode_id, pid_t /*thread_id*/,
                                           const fuse::KernelAttributes& expected,
                                           AttributeCallback on_done, Task on_returned) {
  start_job(fmt::format("refresh_attributes({:x})", inode_id), [=, this]() -> Task {
    const auto has_returned = std::make_shared<bool>(true);
    const auto attributes = read_after_refresh(inode_id, expected, has_returned);
    return [=, this] {
      on_done(attributes);
      if (*has_returned) {
        on_returned();
        return;
      }
      start_job("end_of_force_sync", [=, this] {
        machine_.scheduler.wait_until("return of force_sync", [&] { return *has_returned; });
        return on_returned;
      });
    };
  });
}

// open_by_handle_at needs a descriptor of the root, and finds only an instantiated inode.
std::optional<fuse::KernelAttributes> SimulatedNotifier::read_after_refresh(
    InodeId inode_id, const fuse::KernelAttributes& expected,
    const std::shared_ptr<bool>& has_returned) {
  std::ignore = check_access(machine_, "", R_OK);
  enter_kernel();
  const InodePointer inode = find_inode(machine_, inode_id);
  if (!inode) {
    return std::nullopt;
  }
  if (decode_attributes(*inode, expected.min_link_count) == expected) {
    return expected;
  }
  const struct stat initial = inode->attributes;
  *has_returned = false;
  start_job("force_sync", [inode, has_returned]() -> Task {
    std::ignore = fetch_attributes(*inode);
    *has_returned = true;
    return nullptr;
  });
  machine_.scheduler.wait_until("forced GETATTR", [&] {
    return *has_returned || inode->attributes.st_size != initial.st_size ||
           !are_equal(inode->attributes.st_mtim, initial.st_mtim);
  });
  enter_kernel();
  return decode_attributes(*inode, expected.min_link_count);
}

void SimulatedNotifier::look_up_path(std::string path, PathCallback on_done) {
  start_job(fmt::format("look_up_path({})", path), [=, this]() -> Task {
    Result<DentryPointer> dentry = open_path(path);
    for (Duration interval = kPollInterval; is_stale(dentry); interval += 10us) {
      machine_.scheduler.sleep_for(interval);
      dentry = open_path(path);
    }
    const auto descriptor = open_dentries_.insert(open_dentries_.end(), dentry.value_or(nullptr));
    return std::bind_front(on_done, dentry ? (*dentry)->inode->id : 0, [=, this] {
      start_job("close_path", [=, this]() -> Task {
        const DentryPointer last_reference = std::move(*descriptor);
        open_dentries_.erase(descriptor);
        return nullptr;
      });
    });
  });
}

void SimulatedNotifier::read_arguments(const fuse::SystemCall& call, PathListCallback on_done) {
  start_job("read_arguments", [on_done, paths = get_paths(call)]() -> Task {
    return std::bind_front(on_done, std::vector(paths.begin(), paths.end()));
  });
}

void SimulatedNotifier::look_up_arguments(const fuse::SystemCall& call,
                                          std::function<void(bool)> on_done) {
  const std::set<std::string> paths = get_paths(call);
  start_job("look_up_arguments", [=, this]() -> Task {
    return std::bind_front(on_done, std::ranges::any_of(paths, [this](const std::string& path) {
                             return is_stale(open_path(path));
                           }));
  });
}

void SimulatedNotifier::run_inspection(Task work, Task on_done) {
  start_job("run_inspection", [work = std::move(work), on_done = std::move(on_done)] {
    work();
    return on_done;
  });
}

Result<DentryPointer> SimulatedNotifier::open_path(const std::string& path) {
  enter_kernel();
  return retry_if_stale([&](bool is_forced) { return walk_path(machine_, path, is_forced); });
}

bool SimulatedNotifier::has_direct_mappings() const {
  return machine_.version >= kDirectMappingsVersion;
}

bool SimulatedNotifier::is_own_thread(pid_t thread_id) const {
  const Thread* thread = find_thread(thread_id);
  return thread != nullptr && thread->is_daemon;
}

bool SimulatedNotifier::is_opening_file(pid_t thread_id) const {
  return opening_thread_ids_.contains(thread_id);
}

bool SimulatedNotifier::is_checking_permission(pid_t thread_id) const {
  const Thread* thread = find_thread(thread_id);
  return thread != nullptr && !thread->is_runnable && thread->is_checking_permission;
}

fuse::SystemCall SimulatedNotifier::read_system_call(pid_t thread_id) const {
  return fuse::read_system_call(thread_id);
}

void SimulatedNotifier::start_job(std::string name, std::function<Task()> job) {
  ++job_count_;
  Thread& thread = machine_.scheduler.start_thread(std::move(name), [this, job = std::move(job)] {
    enter_kernel();
    Task on_done = job();
    machine_.scheduler.log_event("done");
    machine_.scheduler.allow_preemption();
    --job_count_;
    if (on_done && !machine_.connection.is_aborted()) {
      process_->post_task(std::move(on_done));
    }
  });
  thread.is_daemon = true;
}

void SimulatedNotifier::enter_kernel() {
  machine_.scheduler.allow_preemption();
  machine_.scheduler.wait_until("resumption of the daemon", [this] {
    return !process_->is_paused() || machine_.connection.is_aborted();
  });
}

void SimulatedNotifier::wait_for_threads(const std::vector<pid_t>& thread_ids) {
  machine_.connection.wait_for_replies();
  for (const pid_t thread_id : thread_ids == std::vector{fuse::kAllThreads}
                                   ? machine_.scheduler.list_thread_ids()
                                   : thread_ids) {
    if (const Thread* thread = find_thread(thread_id); thread != nullptr && thread->is_runnable) {
      PROBE("kernel.daemon_waited_for_thread");
      machine_.scheduler.wait_until("runnable thread", [thread_id, count = thread->sleep_count] {
        const Thread* current = find_thread(thread_id);
        return current == nullptr || current->sleep_count != count;
      });
    }
  }
}

}  // namespace epochfs::kernel_model
