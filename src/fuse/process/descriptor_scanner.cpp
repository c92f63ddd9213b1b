#include "fuse/process/descriptor_scanner.h"

#include <algorithm>
#include <utility>

namespace epochfs::fuse {

void DescriptorScanner::request_scan(const DescriptorScan& scan, Callback on_done) {
  auto job = std::ranges::find(queued_jobs_, scan.process_id,
                               [](const Job& queued) { return queued.scan->process_id; });
  if (job == queued_jobs_.end()) {
    job = queued_jobs_.insert(job, Job{.scan = std::make_shared<DescriptorScan>(scan)});
  }
  job->scan->descriptors.insert(scan.descriptors.begin(), scan.descriptors.end());
  job->callbacks.push_back(std::move(on_done));
  start_next_job();
}

void DescriptorScanner::start_next_job() {
  if (is_running_ || queued_jobs_.empty()) {
    return;
  }
  is_running_ = true;
  const Job job = std::move(queued_jobs_.front());
  queued_jobs_.pop_front();
  kernel_.run_inspection([scan = job.scan] { scan_descriptors(*scan); },
                         lifetime_.guard_callback([this, job] {
                           for (const Callback& callback : job.callbacks) {
                             callback(*job.scan);
                           }
                           is_running_ = false;
                           start_next_job();
                         }));
}

}  // namespace epochfs::fuse
