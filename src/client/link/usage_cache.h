#pragma once

#include <optional>

#include "client/link/shard_requester.h"
#include "client/operation.h"
#include "client/session_context.h"

namespace epochfs::client {

// The file system's capacity and usage, as the servers last reported them. A series of statfs calls
// waits for the datacenter once: `rm -r` and `find` call it to learn the type of the file system,
// and a build runs them dozens of times per second.
class UsageCache {
 public:
  explicit UsageCache(SessionContext& context) : context_(context) {}

  // Returns a report that arrived within the last second, and renews it in the background.
  [[nodiscard]] std::optional<SpaceUsage> find_recent_usage();
  [[nodiscard]] const SpaceUsage& get_usage() const { return usage_; }
  // Returns the request to wait for, which finishes once every shard has answered.
  SharedOutcome request_usage();
  // Makes the next call wait for a report that covers what is committed now.
  void expire_report();

 private:
  void send_request(const SharedOutcome& request);
  void receive_reply(const SharedOutcome& request, const proto::Message& reply);

  SessionContext& context_;
  SpaceUsage usage_;
  std::optional<TimePoint> report_time_;
  SharedOutcome request_;  // The latest one since expire_report.
};

}  // namespace epochfs::client
