#include "client/link/usage_cache.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/probe.h"
#include "client/link/reply_error.h"

namespace epochfs::client {
namespace {

constexpr Duration kReportTimeout = std::chrono::seconds(1);

bool is_complete(const proto::ClusterStatusReply& cluster) {
  return std::ranges::all_of(cluster.shards(), &proto::ShardStatus::has_leader_server_id);
}

SpaceUsage sum_usage(const proto::ClusterStatusReply& cluster) {
  SpaceUsage usage{
      .capacity = decode_space(cluster.capacity()),
      .is_disk_full = std::ranges::all_of(cluster.shards(), &proto::ShardStatus::is_disk_full)};
  for (const proto::ShardStatus& shard : cluster.shards()) {
    usage.used += decode_space(shard.used());
  }
  return usage;
}

}  // namespace

std::optional<SpaceUsage> UsageCache::get_recent_usage(Sequence sequence) const {
  const bool is_recent = report_time_ && report_sequence_ >= sequence &&
                         context_.runtime.get_time() - *report_time_ < kReportTimeout;
  return is_recent ? std::optional(usage_) : std::nullopt;
}

SharedOutcome UsageCache::request_usage(Sequence committed_sequence) {
  if (request_ && !request_->is_finished()) {
    return request_;
  }
  request_ = std::make_shared<RequestOutcome>();
  send_request(committed_sequence);
  return request_;
}

// The coordinator waits for a silent shard before it answers, which paces the repetitions.
void UsageCache::send_request(Sequence committed_sequence) {
  proto::Message message;
  message.mutable_cluster_status_request();
  context_.link.send_request(std::move(message), Channel::kControl,
                             [this, committed_sequence](const proto::Message& reply) {
                               if (!reply.has_cluster_status_reply()) {
                                 request_->error = get_reply_error(reply);
                               } else if (is_complete(reply.cluster_status_reply())) {
                                 usage_ = sum_usage(reply.cluster_status_reply());
                                 report_time_ = context_.runtime.get_time();
                                 report_sequence_ = committed_sequence;
                               } else {
                                 PROBE("client.usage_incomplete");
                                 send_request(committed_sequence);
                                 return;
                               }
                               request_->finish();
                               context_.retry_operations();
                             });
}

}  // namespace epochfs::client
