#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "proto/edge.pb.h"
#include "proto/message.pb.h"
#include "runtime/backoff.h"
#include "runtime/revocation_set.h"
#include "runtime/runtime.h"
#include "runtime/timer.h"
#include "server/coordinator/edge_router.h"

namespace epochfs::server {

// A server's connection to one edge, with one request at a time. An edge whose credential is in
// `revocations` counts as unreachable.
class EdgeLink {
 public:
  using ReplyHandler = std::function<void(proto::EdgeRecoverReply)>;
  // By edge address, the links that read epochs in turn, so that they leave most of the office link
  // to the active sessions. Only the first of each queue has sent its request.
  using TransferQueues = std::map<std::string, std::list<EdgeLink*>>;

  // `router` and `queues` are optional, and must outlive the link.
  EdgeLink(Runtime& runtime, const RevocationSet& revocations, std::string address,
           EdgeRouter* router = nullptr, TransferQueues* queues = nullptr)
      : runtime_(runtime),
        revocations_(revocations),
        address_(std::move(address)),
        router_(router),
        queue_(queues != nullptr ? &(*queues)[address_] : nullptr),
        retry_timer_(runtime) {}
  EdgeLink(const EdgeLink&) = delete;
  EdgeLink& operator=(const EdgeLink&) = delete;
  ~EdgeLink() { leave_queue(); }

  // Sends `messages`, of which the last is an EdgeRecoverRequest, and repeats them on new
  // connections until the edge answers. `on_reply` may destroy this object. Requires !is_waiting().
  void send_request(std::vector<proto::Message> messages, ReplyHandler on_reply);
  [[nodiscard]] bool is_waiting() const { return on_reply_ != nullptr; }
  // Whether the reply has made no progress for 30 s. If a connection has failed meanwhile and no
  // relay reaches the edge, 2 s suffice.
  [[nodiscard]] bool is_unreachable() const;
  // Of the edge that sent the latest reply. 0 before the first.
  [[nodiscard]] uint64_t get_credential_id() const { return credential_id_; }

 private:
  [[nodiscard]] std::optional<ServerId> find_relay() const;
  void open_connection();
  void send_messages();
  void handle_message(proto::Message message);
  void handle_failure();
  void record_progress();
  void leave_queue();
  [[nodiscard]] bool is_awaiting_turn() const { return queue_position_ && queue_->front() != this; }

  Runtime& runtime_;
  const RevocationSet& revocations_;
  std::string address_;
  EdgeRouter* router_;
  std::optional<ServerId> relay_id_;  // Of `connection_`.
  std::list<EdgeLink*>* queue_;
  std::optional<std::list<EdgeLink*>::iterator> queue_position_;
  bool is_probing_ = false;  // The request that was sent asks for no epoch.
  std::unique_ptr<Connection> connection_;
  std::vector<proto::Message> messages_;
  ReplyHandler on_reply_;
  Backoff backoff_{runtime_, {std::chrono::milliseconds(50), std::chrono::seconds(1)}};
  Timer retry_timer_;
  uint64_t credential_id_ = 0;
  TimePoint progress_time_;
  uint64_t progress_bytes_ = 0;  // What `connection_` had received at `progress_time_`.
  bool has_failed_ = false;      // Since `progress_time_`.
  Timer progress_timer_{runtime_};
};

}  // namespace epochfs::server
