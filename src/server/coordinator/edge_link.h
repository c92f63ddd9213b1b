#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "proto/edge.pb.h"
#include "runtime/revocation_set.h"
#include "runtime/runtime.h"
#include "runtime/timer.h"

namespace epochfs::server {

// A server's connection to one edge, with one request at a time. An edge whose credential is in
// `revocations` counts as unreachable.
class EdgeLink {
 public:
  using ReplyHandler = std::function<void(proto::EdgeRecoverReply)>;

  EdgeLink(Runtime& runtime, const RevocationSet& revocations, std::string address)
      : runtime_(runtime),
        revocations_(revocations),
        address_(std::move(address)),
        retry_timer_(runtime) {}

  // Sends `messages`, of which the last is an EdgeRecoverRequest, and repeats them on new
  // connections until the edge answers. `on_reply` may destroy this object. Requires !is_waiting().
  void send_request(std::vector<proto::Message> messages, ReplyHandler on_reply);
  [[nodiscard]] bool is_waiting() const { return on_reply_ != nullptr; }
  // Whether the reply has made no progress for 2 s and a connection has failed meanwhile, or for 30
  // s.
  [[nodiscard]] bool is_unreachable() const;
  // Of the edge that sent the latest reply. 0 before the first.
  [[nodiscard]] uint64_t get_credential_id() const { return credential_id_; }

 private:
  void send_messages();
  void handle_message(proto::Message message);
  void handle_failure();
  void record_progress();

  Runtime& runtime_;
  const RevocationSet& revocations_;
  std::string address_;
  std::unique_ptr<Connection> connection_;
  std::vector<proto::Message> messages_;
  ReplyHandler on_reply_;
  Duration retry_delay_{};
  Timer retry_timer_;
  uint64_t credential_id_ = 0;
  TimePoint progress_time_;
  uint64_t progress_bytes_ = 0;  // What `connection_` had received at `progress_time_`.
  bool has_failed_ = false;      // Since `progress_time_`.
  Timer progress_timer_{runtime_};
};

}  // namespace epochfs::server
