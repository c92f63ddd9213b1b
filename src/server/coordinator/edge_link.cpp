#include "server/coordinator/edge_link.h"

#include <algorithm>
#include <utility>

namespace epochfs::server {
namespace {

constexpr Duration kMinRetryDelay = std::chrono::milliseconds(50);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(1);
constexpr Duration kProgressCheckInterval = std::chrono::milliseconds(500);
// More than a handshake, and than the keepalives of several minutes.
constexpr uint64_t kMinProgressBytes = 16 * kKiB;
constexpr Duration kFailureTimeout = std::chrono::seconds(2);
// An edge whose disk hangs keeps its connection open.
constexpr Duration kStallTimeout = std::chrono::seconds(30);

}  // namespace

void EdgeLink::send_request(std::vector<proto::Message> messages, ReplyHandler on_reply) {
  messages_ = std::move(messages);
  messages_.back().set_request_id(1);
  on_reply_ = std::move(on_reply);
  send_messages();
  record_progress();
  progress_timer_.start_periodic(kProgressCheckInterval, [this] {
    if (connection_ != nullptr &&
        connection_->get_received_bytes() >= progress_bytes_ + kMinProgressBytes) {
      record_progress();
    }
  });
}

bool EdgeLink::is_unreachable() const {
  return is_waiting() &&
         runtime_.get_time() - progress_time_ >= (has_failed_ ? kFailureTimeout : kStallTimeout);
}

void EdgeLink::record_progress() {
  progress_time_ = runtime_.get_time();
  progress_bytes_ = connection_->get_received_bytes();
  has_failed_ = false;
}

void EdgeLink::send_messages() {
  if (connection_ == nullptr) {
    connection_ = revocations_.connect(runtime_, {.address = address_,
                                                  .peer_role = proto::ROLE_EDGE,
                                                  .is_bulk = true,
                                                  .is_compressed = true});
    connection_->set_handlers(
        {.on_message = [this](proto::Message message) { handle_message(std::move(message)); },
         .on_closed = [this](const Error&) { handle_failure(); }});
  }
  for (const proto::Message& message : messages_) {
    connection_->send_message(message);
  }
}

void EdgeLink::handle_message(proto::Message message) {
  if (!is_waiting() || !message.has_edge_recover_reply()) {
    handle_failure();
    return;
  }
  retry_delay_ = {};
  progress_timer_.cancel();
  credential_id_ = connection_->get_peer_credential().credential_id();
  std::exchange(on_reply_, nullptr)(std::move(*message.mutable_edge_recover_reply()));
}

void EdgeLink::handle_failure() {
  connection_.reset();
  progress_bytes_ = 0;
  has_failed_ = true;
  if (is_waiting()) {
    retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
    retry_timer_.start_once(retry_delay_, [this] { send_messages(); });
  }
}

}  // namespace epochfs::server
