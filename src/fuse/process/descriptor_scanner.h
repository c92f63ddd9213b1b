#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "base/lifetime.h"
#include "fuse/coherence/kernel.h"
#include "fuse/process/descriptors.h"

namespace epochfs::fuse {

// Runs scan_descriptors on another thread, for one process at a time, because the invalidations use
// the same thread pool. Follows the threading rule of its Kernel.
class DescriptorScanner {
 public:
  using Callback = std::function<void(const DescriptorScan&)>;

  // `kernel` must outlive this object.
  explicit DescriptorScanner(Kernel& kernel) : kernel_(kernel) {}

  // `on_done` runs as a later task, with the result of a scan that has started after this call.
  // Calls for the same process share a queued scan.
  void request_scan(const DescriptorScan& scan, Callback on_done);

 private:
  struct Job {
    std::shared_ptr<DescriptorScan> scan;
    std::vector<Callback> callbacks;
  };

  void start_next_job();

  Kernel& kernel_;
  std::deque<Job> queued_jobs_;
  bool is_running_ = false;
  Lifetime lifetime_;
};

}  // namespace epochfs::fuse
