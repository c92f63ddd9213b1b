#pragma once

#include <map>
#include <memory>

#include "base/lifetime.h"
#include "proto/job.pb.h"
#include "runtime/job_launcher.h"
#include "server/coordinator/revocation_list.h"
#include "server/snapshot/snapshot_controller.h"

namespace epochfs::server {

// Stores the clones and removals on the root shard, and keeps one worker running for each. A new
// leader starts new workers.
class JobTable {
 public:
  JobTable(ShardContext& context, SnapshotController& snapshots, const RevocationList& revocations,
           JobLauncher launch_worker);

  // Handles a JobRequest or a JobReport.
  [[nodiscard]] Result<void> handle_message(const proto::Message& message,
                                            const proto::Credential& credential,
                                            const Requester& requester);
  void add_summaries(proto::ShardStatus& status) const;

 private:
  struct Entry {
    proto::Job job;
    RequesterGroup requesters{};
    bool is_started = false;
    std::unique_ptr<RunningJob> worker{};
  };

  [[nodiscard]] Result<void> add_job(const proto::JobRequest& request,
                                     const proto::Credential& credential);
  [[nodiscard]] Result<void> handle_report(const proto::JobReport& report);
  void answer_requesters(Entry& entry);
  // Starts workers, pins their snapshots, and erases the oldest finished jobs.
  void update_jobs();
  void start_worker(Entry& entry);
  void store_job(const proto::Job& job);
  [[nodiscard]] bool has_kept_entries(const proto::Job& job) const;

  ShardContext& context_;
  SnapshotController& snapshots_;
  const RevocationList& revocations_;
  JobLauncher launch_worker_;
  std::map<uint64_t, Entry> entries_;  // By job id.
  uint64_t last_start_number_ = 0;
  Lifetime lifetime_;
};

}  // namespace epochfs::server
