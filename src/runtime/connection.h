#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/result.h"
#include "base/units.h"
#include "proto/cluster.pb.h"

namespace epochfs {

namespace proto {
// message.pb.h includes nearly all generated code, so headers avoid it.
class Message;
}  // namespace proto

// Limit on a serialized message. A larger one closes the connection.
inline constexpr uint64_t kMaxMessageBytes = 64 * kMiB;
// See Connection::set_stall_message.
inline constexpr Duration kStallMessageInterval = std::chrono::milliseconds(200);
inline constexpr Duration kMaxStallDuration = std::chrono::seconds(30);

struct ConnectOptions {
  std::string address;      // HOST:PORT.
  uint32_t service_id = 0;  // A shard id, 0 for an edge's logs, or kCacheServiceId.
  proto::Role peer_role = proto::ROLE_SERVER;
  // Both ends encode, encrypt and decode off their runtime's thread, at some cost in latency.
  bool is_bulk = false;
  bool is_compressed = false;  // In both directions.
  // Both ends send keepalives, and close the connection after this long without receiving a byte.
  Duration idle_timeout = std::chrono::seconds(3);
};

// A reliable, ordered, mutually authenticated message stream. Destroying it closes it, may drop
// unsent messages, and suppresses all further callbacks. A callback may destroy it.
class Connection {
 public:
  struct Handlers {
    std::function<void(proto::Message)> on_message;
    // Called once, also when connecting fails. Later messages are dropped.
    std::function<void(const Error&)> on_closed;
  };

  virtual ~Connection() = default;

  // Must be called in the task that obtains the connection.
  virtual void set_handlers(Handlers handlers) = 0;

  // Never blocks. The sender bounds the amount that it queues.
  virtual void send_shared_message(std::shared_ptr<const proto::Message> message) = 0;
  void send_message(proto::Message message);
  // Makes the transport send `message` on behalf of a busy runtime: once in each
  // kStallMessageInterval without a further call, and for at most kMaxStallDuration, so that a
  // runtime that is blocked for good falls silent. A process that is paused sends nothing. Null
  // clears the message. Only for a bulk connection.
  virtual void set_stall_message(const std::shared_ptr<const proto::Message>& /*message*/) {}

  // Valid on an accepted connection, and on any connection that has delivered a message.
  [[nodiscard]] virtual const proto::Credential& get_peer_credential() const = 0;
  // Of an accepted connection. See Runtime::set_cluster_id.
  [[nodiscard]] virtual std::optional<uint64_t> get_peer_cluster_id() const { return {}; }
  // Bytes written to and read from the network, after compression.
  [[nodiscard]] virtual uint64_t get_sent_bytes() const = 0;
  [[nodiscard]] virtual uint64_t get_received_bytes() const = 0;
  // A hash of the IP address of this end. 0 if it has none yet.
  [[nodiscard]] virtual uint64_t get_local_host_id() const { return 0; }
};

}  // namespace epochfs
