#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"
#include "runtime/runtime.h"

namespace epochfs::server {

// A connection that a shard's node has accepted.
struct InboundConnection {
  std::unique_ptr<Connection> connection;
  Task close;  // Makes the node release this object.
  // If set, every message carries its result. See ShardHistory.
  std::function<std::optional<proto::HistoryPosition>()> get_history_position;
};

// The sender of one request. Messages to it are dropped once its connection is closed.
class Requester {
 public:
  Requester() = default;
  Requester(std::weak_ptr<InboundConnection> connection, uint64_t request_id)
      : connection_(std::move(connection)), request_id_(request_id) {}

  [[nodiscard]] uint64_t get_request_id() const { return request_id_; }
  [[nodiscard]] bool is_connected() const { return !connection_.expired(); }
  [[nodiscard]] bool has_same_connection(const Requester& other) const;

  void send_reply(proto::Message reply) const;
  // Only for an error that every replica would report. A leader may have been deposed, so it sends
  // others after a commit.
  void send_failure(const Error& error) const;
  void send_notification(proto::Message notification) const;
  // Makes the sender reconnect and repeat its unanswered requests.
  void close_connection() const;

 private:
  std::weak_ptr<InboundConnection> connection_;
  uint64_t request_id_ = 0;
};

// The senders of all copies of one request. A copy from an abandoned connection can arrive after
// its repetition, so each connection gets the reply.
class RequesterGroup {
 public:
  void add_requester(const Requester& requester);
  [[nodiscard]] bool is_connected() const;
  void send_reply(proto::Message reply) const;
  void close_connections() const;

 private:
  std::vector<Requester> requesters_;
};

[[nodiscard]] proto::Message make_failure_reply(const Error& error);

}  // namespace epochfs::server
