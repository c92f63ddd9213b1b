#pragma once

#include <cstdint>
#include <deque>
#include <list>
#include <map>
#include <memory>
#include <span>

#include "proto/placement.pb.h"
#include "runtime/timer.h"
#include "server/shard_context.h"

namespace epochfs::server {

// Probes the leader of every shard, brings it the current map, and spreads new sessions by the
// reports.
class ShardMonitor {
 public:
  explicit ShardMonitor(ShardContext& context) : context_(context) {}

  // `interval` is the nominal time since the previous call.
  void send_probes(Duration interval);
  // Probes the shards again. `on_done` receives, by shard_id, the reports that were made after this
  // call, and an empty one for each shard that does not answer.
  void request_current_reports(std::function<void(std::vector<proto::ShardReport>)> on_done);

  // Empty if the shard has not answered for some seconds.
  [[nodiscard]] proto::ShardReport get_report(ShardId shard_id) const;

  // Returns the least loaded of the shards below `shard_count`. It avoids those that do not answer,
  // and those that are not among `creation_shard_ids`.
  [[nodiscard]] ShardId assign_home_shard(uint32_t shard_count,
                                          std::span<const ShardId> creation_shard_ids);

 private:
  struct MonitoredShard {
    std::unique_ptr<PeerCall> call;
    proto::ShardReport report;
    Duration silence{0};
    uint64_t log_bytes_per_second = 0;
    uint64_t assigned_count = 0;  // Since the report.
  };

  struct Survey {
    explicit Survey(Runtime& runtime) : timer(runtime) {}

    std::map<ShardId, std::unique_ptr<PeerCall>> unanswered_calls;
    std::vector<proto::ShardReport> reports;
    Timer timer;
  };

  static void record_report(MonitoredShard& shard, proto::ShardReport report);

  ShardContext& context_;
  std::deque<MonitoredShard> shards_;  // By shard_id.
  std::list<Survey> surveys_;
  ShardId next_home_shard_id_ = 0;  // Wins a tie.
};

}  // namespace epochfs::server
