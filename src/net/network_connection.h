#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/lifetime.h"
#include "net/channel.h"
#include "net/revocation_registry.h"
#include "runtime/connection.h"

namespace epochfs::net {

// The runtime's side of a connection. Its methods require the loop's mutex.
class NetworkConnection final : public Connection {
 public:
  NetworkConnection(Runtime& runtime, EventLoop& loop, RevocationRegistry& revocations,
                    std::string peer_address, proto::Credential peer_credential,
                    std::shared_ptr<TrafficCounters> counters);
  ~NetworkConnection() override;

  // Creates the I/O side, which the caller must start. Called at most once.
  [[nodiscard]] std::shared_ptr<Channel> create_channel(asio::io_context& bulk_context,
                                                        const proto::ConnectionHello& hello);

  void set_handlers(Handlers handlers) override;
  void send_shared_message(std::shared_ptr<const proto::Message> message) override;
  void set_stall_message(const std::shared_ptr<const proto::Message>& message) override;
  [[nodiscard]] const proto::Credential& get_peer_credential() const override;
  [[nodiscard]] std::optional<uint64_t> get_peer_cluster_id() const override {
    return peer_cluster_id_;
  }
  [[nodiscard]] uint64_t get_sent_bytes() const override { return counters_->sent_bytes; }
  [[nodiscard]] uint64_t get_received_bytes() const override { return counters_->received_bytes; }
  [[nodiscard]] uint64_t get_local_host_id() const override { return counters_->local_host_id; }

 private:
  [[nodiscard]] std::shared_ptr<Channel> find_channel() const;
  // If so, it closes the connection.
  [[nodiscard]] bool is_peer_revoked();
  void handle_message(proto::Message message);
  void handle_close(const Error& channel_error);

  Runtime& runtime_;
  EventLoop& loop_;
  RevocationRegistry& revocations_;
  const std::string peer_address_;
  proto::Credential peer_credential_;
  std::optional<uint64_t> peer_cluster_id_;
  const std::shared_ptr<TrafficCounters> counters_;
  std::weak_ptr<Channel> channel_;
  // Shared with a running handler, which may destroy this object.
  std::shared_ptr<const Handlers> handlers_ = std::make_shared<const Handlers>();
  Lifetime lifetime_;
};

}  // namespace epochfs::net
