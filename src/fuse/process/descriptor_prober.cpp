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
  if (unfinished_close_count_ >= kMaxUnfinishedCloseCount) {
    runtime_.post_task(lifetime_.guard_callback([on_done = probe.on_done] { on_done(false); }));
    return;
  }
  const ProbeKey key{probe.inode_id, ++last_probe_id_};
  waiters_.try_emplace(key);
  const Runtime::TimerId timer_id = runtime_.start_timer(
      kProbeTimeout, lifetime_.guard_callback([this, key, on_done = probe.on_done] {
        resume_waiters(key);
        on_done(false);
      }));
  const auto duplicates = std::make_shared<std::vector<FileDescriptor>>();
  const auto close_duplicates = [this, key, timer_id, duplicates, on_done = probe.on_done] {
    ++unfinished_close_count_;
    kernel_.run_inspection([duplicates] { duplicates->clear(); },
                           lifetime_.guard_callback([this, key] {
                             --unfinished_close_count_;
                             resume_waiters(key);
                           }));
    if (waiters_.contains(key)) {
      runtime_.cancel_timer(timer_id);
      on_done(true);
    }
  };
  kernel_.run_inspection([duplicates, work = std::move(probe.work)] { *duplicates = work(); },
                         lifetime_.guard_callback(close_duplicates));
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
