#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>

#include "proto/cache.pb.h"
#include "runtime/backoff.h"
#include "runtime/revocation_set.h"
#include "runtime/timer.h"

namespace epochfs::shared_cache {

// The connection to one node of a cache. It reconnects with an exponential backoff.
class CacheLink {
 public:
  using ReplyHandler = std::function<void(proto::CacheReply)>;

  CacheLink(Runtime& runtime, const RevocationSet& revocations, std::string address,
            proto::Role peer_role);

  [[nodiscard]] bool is_connected() const { return is_connected_; }
  // Requires is_connected. `on_reply` runs as a later task, with an empty reply after a failure.
  void send_request(proto::CacheRequest request, ReplyHandler on_reply);
  // Fails the pending requests, and connects again after a delay.
  void close_connection();

 private:
  void connect_to_node();
  void receive_message(proto::Message message);
  void start_reply_timer();

  Runtime& runtime_;
  const RevocationSet& revocations_;
  const ConnectOptions options_;
  std::unique_ptr<Connection> connection_;
  bool is_connected_ = false;
  TimePoint connect_time_;
  Backoff backoff_;
  uint64_t last_request_id_ = 0;
  std::map<uint64_t, ReplyHandler> handlers_;  // By request id.
  Timer timer_{runtime_};                      // For a reply, or for the next connection.
};

}  // namespace epochfs::shared_cache
