#include "server/coordinator/edge_link.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "server/node/peer_relay.h"

namespace epochfs::server {
namespace {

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
    // Connecting takes longer to fail than is_unreachable waits.
    if (router_ != nullptr && !relay_id_ &&
        (connection_ == nullptr || connection_->get_received_bytes() == 0)) {
      router_->report_failure(address_, std::nullopt);
    }
    if (is_awaiting_turn() || (connection_ != nullptr && connection_->get_received_bytes() >=
                                                             progress_bytes_ + kMinProgressBytes)) {
      record_progress();
    } else if (runtime_.get_time() - progress_time_ >= kStallTimeout) {
      leave_queue();
    }
  });
}

bool EdgeLink::is_unreachable() const {
  return is_waiting() && runtime_.get_time() - progress_time_ >=
                             (has_failed_ && !find_relay() ? kFailureTimeout : kStallTimeout);
}

std::optional<ServerId> EdgeLink::find_relay() const {
  return router_ != nullptr ? router_->find_relay(address_) : std::nullopt;
}

void EdgeLink::record_progress() {
  progress_time_ = runtime_.get_time();
  progress_bytes_ = connection_->get_received_bytes();
  has_failed_ = false;
}

void EdgeLink::open_connection() {
  relay_id_ = find_relay();
  connection_ = relay_id_ ? router_->connect_through_relay(address_, *relay_id_)
                          : revocations_.connect(runtime_, make_edge_connect_options(address_));
  connection_->set_handlers(
      {.on_message = [this](proto::Message message) { handle_message(std::move(message)); },
       .on_closed = [this](const Error&) { handle_failure(); }});
}

void EdgeLink::send_messages() {
  if (connection_ == nullptr) {
    open_connection();
  }
  if (queue_ != nullptr && queue_->empty()) {
    queue_position_ = queue_->insert(queue_->end(), this);
  }
  // A link waits for its turn only after the edge has answered, so is_unreachable is not delayed.
  is_probing_ = queue_ != nullptr && !queue_position_;
  for (proto::Message message : messages_) {
    if (is_probing_ && message.has_edge_recover_request()) {
      message.mutable_edge_recover_request()->set_after_sequence(INT64_MAX);
    }
    connection_->send_message(std::move(message));
  }
}

void EdgeLink::leave_queue() {
  if (!queue_position_) {
    return;
  }
  const bool had_turn = !is_awaiting_turn();
  queue_->erase(*queue_position_);
  queue_position_.reset();
  if (had_turn && !queue_->empty()) {
    EdgeLink* next = queue_->front();
    next->retry_timer_.start_once(Duration::zero(), [next] { next->send_messages(); });
  }
}

void EdgeLink::handle_message(proto::Message message) {
  if (!is_waiting() || is_awaiting_turn() || !message.has_edge_recover_reply() ||
      revocations_.is_revoked(connection_->get_peer_credential().credential_id())) {
    handle_failure();
    return;
  }
  backoff_.reset_delay();
  if (std::exchange(is_probing_, false)) {
    PROBE("coordinator.edge_transfer_queued");
    record_progress();
    queue_position_ = queue_->insert(queue_->end(), this);
    if (!is_awaiting_turn()) {
      send_messages();
    }
    return;
  }
  leave_queue();
  progress_timer_.cancel();
  credential_id_ = connection_->get_peer_credential().credential_id();
  std::exchange(on_reply_, nullptr)(std::move(*message.mutable_edge_recover_reply()));
}

void EdgeLink::handle_failure() {
  leave_queue();
  connection_.reset();
  progress_bytes_ = 0;
  has_failed_ = true;
  if (router_ != nullptr && is_waiting()) {
    router_->report_failure(address_, relay_id_);
  }
  relay_id_.reset();
  if (is_waiting()) {
    retry_timer_.start_once(backoff_.take_delay(), [this] { send_messages(); });
  }
}

}  // namespace epochfs::server
