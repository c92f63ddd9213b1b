#include "client/link/usage_cache.h"

#include <memory>
#include <utility>

#include "client/link/reply_error.h"

namespace epochfs {
namespace {

constexpr Duration kReportTimeout = std::chrono::seconds(1);

}  // namespace

std::optional<SpaceUsage> UsageCache::get_recent_usage(Sequence sequence) const {
  const bool is_recent = report_time_ && report_sequence_ >= sequence &&
                         context_.runtime.get_time() - *report_time_ < kReportTimeout;
  return is_recent ? std::optional(usage_) : std::nullopt;
}

SharedOutcome UsageCache::request_usage(Sequence committed_sequence) {
  if (request_ && !request_->is_finished) {
    return request_;
  }
  request_ = std::make_shared<RequestOutcome>();
  proto::Message message;
  message.mutable_cluster_status_request();
  context_.link.send_request(
      std::move(message), Channel::kControl,
      [this, committed_sequence](const proto::Message& reply) {
        request_->is_finished = true;
        if (reply.has_cluster_status_reply()) {
          usage_ = {.capacity = decode_space(reply.cluster_status_reply().capacity())};
          for (const proto::ShardStatus& shard : reply.cluster_status_reply().shards()) {
            usage_.used += decode_space(shard.used());
          }
          report_time_ = context_.runtime.get_time();
          report_sequence_ = committed_sequence;
        } else {
          request_->error = get_reply_error(reply);
        }
        context_.retry_operations();
      });
  return request_;
}

}  // namespace epochfs
