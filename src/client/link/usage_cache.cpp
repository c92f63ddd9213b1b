#include "client/link/usage_cache.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/probe.h"
#include "client/link/reply_error.h"

namespace epochfs::client {
namespace {

constexpr Duration kReportTimeout = std::chrono::seconds(1);
constexpr Duration kRenewalAge = std::chrono::milliseconds(250);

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

std::optional<SpaceUsage> UsageCache::find_recent_usage() {
  const Duration age = report_time_ ? context_.runtime.get_time() - *report_time_ : kReportTimeout;
  if (age >= kReportTimeout) {
    return std::nullopt;
  }
  if (age >= kRenewalAge) {
    request_usage();
  }
  return usage_;
}

SharedOutcome UsageCache::request_usage() {
  if (!request_ || request_->is_finished()) {
    request_ = std::make_shared<RequestOutcome>();
    send_request(request_);
  }
  return request_;
}

void UsageCache::expire_report() {
  report_time_.reset();
  request_.reset();
}

void UsageCache::send_request(const SharedOutcome& request) {
  proto::Message message;
  message.mutable_cluster_status_request();
  context_.link.send_request(std::move(message), Channel::kControl,
                             std::bind_front(&UsageCache::receive_reply, this, request));
}

void UsageCache::receive_reply(const SharedOutcome& request, const proto::Message& reply) {
  if (!reply.has_cluster_status_reply()) {
    request->error = get_reply_error(reply);
  } else if (!is_complete(reply.cluster_status_reply())) {
    // The coordinator waits for a silent shard before it answers, which paces the repetitions.
    PROBE("client.usage_incomplete");
    send_request(request);
    return;
  } else if (request == request_) {
    usage_ = sum_usage(reply.cluster_status_reply());
    report_time_ = context_.runtime.get_time();
  } else if (!report_time_) {
    // An expired request serves only the calls that were waiting for it.
    usage_ = sum_usage(reply.cluster_status_reply());
  }
  request->finish();
  context_.retry_operations();
}

}  // namespace epochfs::client
