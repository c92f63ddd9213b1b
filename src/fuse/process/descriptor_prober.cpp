#include "fuse/process/descriptor_prober.h"

#include <chrono>
#include <memory>

namespace epochfs::fuse {
namespace {

// pidfd_getfd waits for an execve of the process, which can wait for the probing request.
constexpr Duration kProbeTimeout = std::chrono::seconds(10);
// Each blocks a thread while the lock of its inode is held.
constexpr size_t kMaxUnfinishedCloseCount = 256;

}  // namespace

void DescriptorProber::start_probe(Probe probe) {
  const uint64_t probe_id = ++last_probe_id_;
  const ProbeKey key{probe.inode_id, probe_id};
  const Runtime::TimerId timer_id = runtime_.start_timer(
      kProbeTimeout, lifetime_.guard_callback([this, key, probe_id, on_done = probe.on_done] {
        deferred_starts_.erase(probe_id);
        resume_waiters(key);
        on_done(false);
      }));
  if (probe.expects_duplicates && unfinished_close_count_ >= kMaxUnfinishedCloseCount) {
    deferred_starts_[probe_id] = [this, key, timer_id, probe = std::move(probe)] {
      run_probe(key, timer_id, probe);
    };
  } else {
    run_probe(key, timer_id, probe);
  }
}

void DescriptorProber::run_probe(const ProbeKey& key, Runtime::TimerId timer_id,
                                 const Probe& probe) {
  waiters_.try_emplace(key);
  const auto duplicates = std::make_shared<std::vector<FileDescriptor>>();
  const auto close_duplicates = [this, key, timer_id, duplicates, on_done = probe.on_done] {
    const bool has_timed_out = !waiters_.contains(key);
    runtime_.cancel_timer(timer_id);
    if (duplicates->empty()) {
      finish_probe(key);
    } else {
      ++unfinished_close_count_;
      kernel_.run_inspection([duplicates] { duplicates->clear(); },
                             lifetime_.guard_callback([this, key] {
                               --unfinished_close_count_;
                               finish_probe(key);
                             }));
    }
    if (!has_timed_out) {
      on_done(true);
    }
  };
  kernel_.run_inspection([duplicates, work = probe.work] { *duplicates = work(); },
                         lifetime_.guard_callback(close_duplicates));
}

void DescriptorProber::finish_probe(const ProbeKey& key) {
  resume_waiters(key);
  if (!deferred_starts_.empty() && unfinished_close_count_ < kMaxUnfinishedCloseCount) {
    deferred_starts_.extract(deferred_starts_.begin()).mapped()();
  }
}

void DescriptorProber::resume_waiters(const ProbeKey& key) {
  if (const auto node = waiters_.extract(key)) {
    for (const Task& task : node.mapped()) {
      task();
    }
  }
}

void DescriptorProber::wait_for_closes(InodeId inode_id, uint64_t max_probe_id, const Task& task) {
  const auto element = waiters_.lower_bound({inode_id, 0});
  if (element == waiters_.upper_bound({inode_id, max_probe_id})) {
    task();
  } else {
    element->second.emplace_back([=, this] { wait_for_closes(inode_id, max_probe_id, task); });
  }
}

}  // namespace epochfs::fuse
