#include "server/placement/shard_monitor.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "model/cluster_map.h"

namespace epochfs::server {
namespace {

constexpr Duration kReportTimeout = std::chrono::seconds(3);
// A shard that logs at this rate counts as having one more session.
constexpr uint64_t kLogBytesPerSecondPerSession = 4 * kMiB;

}  // namespace

void ShardMonitor::send_probes(Duration interval) {
  const proto::ClusterMap& map = context_.get_cluster_map();
  shards_.resize(count_placements(map));
  for (ShardId shard_id = 0; shard_id < shards_.size(); ++shard_id) {
    MonitoredShard& shard = shards_[shard_id];
    shard.silence += interval;
    if (shard.call != nullptr) {
      continue;
    }
    proto::PeerRequest request;
    proto::ShardProbe& probe = *request.mutable_shard_probe();
    if (shard.report.map_version() < map.version()) {
      *probe.mutable_cluster_map() = map;
    }
    shard.call =
        context_.call_shard(shard_id, std::move(request), [&shard](proto::PeerReply reply) {
          record_report(shard, std::move(*reply.mutable_shard_report()));
        });
  }
}

void ShardMonitor::request_current_reports(
    std::function<void(std::vector<proto::ShardReport>)> on_done) {
  shards_.resize(count_placements(context_.get_cluster_map()));
  const auto survey = surveys_.emplace(surveys_.end(), context_.get_runtime());
  survey->reports.resize(shards_.size());
  const Task finish_survey = [this, survey, on_done = std::move(on_done)] {
    on_done(std::move(survey->reports));
    surveys_.erase(survey);
  };
  proto::PeerRequest request;
  request.mutable_shard_probe()->set_confirms_health(true);
  for (ShardId shard_id = 0; shard_id < shards_.size(); ++shard_id) {
    survey->unanswered_calls[shard_id] = context_.call_shard(
        shard_id, request, [this, survey, shard_id, finish_survey](proto::PeerReply reply) {
          survey->reports[shard_id] = std::move(*reply.mutable_shard_report());
          survey->unanswered_calls.erase(shard_id);
          if (std::ranges::all_of(survey->unanswered_calls, [this](const auto& element) {
                return shards_[element.first].silence >= kReportTimeout;
              })) {
            finish_survey();
          }
        });
  }
  survey->timer.start_once(kReportTimeout, finish_survey);
}

proto::ShardReport ShardMonitor::get_report(ShardId shard_id) const {
  return shard_id < shards_.size() && shards_[shard_id].silence < kReportTimeout
             ? shards_[shard_id].report
             : proto::ShardReport();
}

ShardId ShardMonitor::assign_home_shard(uint32_t shard_count,
                                        std::span<const ShardId> creation_shard_ids) {
  shards_.resize(count_placements(context_.get_cluster_map()));
  const auto get_cost = [&](ShardId shard_id) {
    const MonitoredShard& shard = shards_[shard_id];
    return std::tuple(shard.silence >= kReportTimeout,
                      !std::ranges::binary_search(creation_shard_ids, shard_id),
                      shard.report.session_count() + shard.assigned_count +
                          (shard.log_bytes_per_second / kLogBytesPerSecondPerSession));
  };
  ShardId best_id = next_home_shard_id_ % shard_count;
  for (uint32_t offset = 1; offset < shard_count; ++offset) {
    const ShardId shard_id = (next_home_shard_id_ + offset) % shard_count;
    best_id = get_cost(shard_id) < get_cost(best_id) ? shard_id : best_id;
  }
  ++shards_[best_id].assigned_count;
  next_home_shard_id_ = best_id + 1;
  return best_id;
}

void ShardMonitor::record_report(MonitoredShard& shard, proto::ShardReport report) {
  const uint64_t interval_ms = shard.silence / std::chrono::milliseconds(1);
  if (shard.report.has_leader_server_id() && interval_ms != 0 &&
      report.leader_server_id() == shard.report.leader_server_id() &&
      report.log_bytes() >= shard.report.log_bytes()) {
    const uint64_t rate = (report.log_bytes() - shard.report.log_bytes()) * 1000 / interval_ms;
    shard.log_bytes_per_second = ((3 * shard.log_bytes_per_second) + rate) / 4;
  }
  shard.report = std::move(report);
  shard.silence = {};
  shard.assigned_count = 0;
  shard.call.reset();
}

}  // namespace epochfs::server
