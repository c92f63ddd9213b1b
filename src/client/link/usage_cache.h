#pragma once

#include <optional>

#include "client/link/shard_requester.h"
#include "client/operation.h"
#include "client/session_context.h"

namespace epochfs::client {

// The file system's capacity and usage, as the servers last reported them.
class UsageCache {
 public:
  explicit UsageCache(SessionContext& context) : context_(context) {}

  // Returns the report if it is recent, and no older than the commit of `sequence`.
  [[nodiscard]] std::optional<SpaceUsage> get_recent_usage(Sequence sequence) const;
  [[nodiscard]] const SpaceUsage& get_usage() const { return usage_; }
  // Returns the request to wait for, which finishes once every shard has answered.
  SharedOutcome request_usage(Sequence committed_sequence);

 private:
  void send_request(Sequence committed_sequence);

  SessionContext& context_;
  SpaceUsage usage_;
  std::optional<TimePoint> report_time_;
  Sequence report_sequence_ = 0;
  SharedOutcome request_;
};

}  // namespace epochfs::client
