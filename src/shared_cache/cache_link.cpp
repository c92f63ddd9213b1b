#include "shared_cache/cache_link.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "proto/message.pb.h"
#include "shared_cache/cache_key.h"

namespace epochfs::shared_cache {
namespace {

// Limit on the time without any reply while a request is pending.
constexpr Duration kReplyTimeout = std::chrono::seconds(1);
constexpr Duration kMinReconnectDelay = std::chrono::milliseconds(250);
// A connection that has lasted this long also resets the backoff.
constexpr Duration kMaxReconnectDelay = std::chrono::seconds(16);

}  // namespace

CacheLink::CacheLink(Runtime& runtime, const RevocationSet& revocations, std::string address,
                     proto::Role peer_role)
    : runtime_(runtime),
      revocations_(revocations),
      options_{.address = std::move(address),
               .service_id = kCacheServiceId,
               .peer_role = peer_role,
               .is_bulk = true},
      backoff_(runtime, {kMinReconnectDelay, kMaxReconnectDelay}) {
  connect_to_node();
}

void CacheLink::connect_to_node() {
  connect_time_ = runtime_.get_time();
  connection_ = revocations_.connect(runtime_, options_);
  connection_->set_handlers({.on_message = std::bind_front(&CacheLink::receive_message, this),
                             .on_closed = [this](const Error&) { close_connection(); }});
  // No key or value is sent before a reply has shown that the node's credential is not revoked.
  send_request({}, [](const proto::CacheReply&) {});
}

void CacheLink::send_request(proto::CacheRequest request, ReplyHandler on_reply) {
  if (handlers_.empty()) {
    start_reply_timer();
  }
  handlers_[++last_request_id_] = std::move(on_reply);
  proto::Message message;
  message.set_request_id(last_request_id_);
  *message.mutable_cache_request() = std::move(request);
  connection_->send_message(std::move(message));
}

void CacheLink::receive_message(proto::Message message) {
  const auto handler = handlers_.extract(message.request_id());
  if (!handler) {
    close_connection();
    return;
  }
  is_connected_ = true;
  timer_.cancel();
  if (!handlers_.empty()) {
    start_reply_timer();
  }
  handler.mapped()(std::move(*message.mutable_cache_reply()));
}

void CacheLink::start_reply_timer() {
  timer_.start_once(kReplyTimeout, [this] {
    PROBE("shared_cache.reply_timeout");
    close_connection();
  });
}

void CacheLink::close_connection() {
  is_connected_ = false;
  if (runtime_.get_time() - connect_time_ > kMaxReconnectDelay) {
    backoff_.reset_delay();
  }
  timer_.start_once(backoff_.take_delay(), [this] { connect_to_node(); });
  for (auto& [request_id, handler] : std::exchange(handlers_, {})) {
    runtime_.post_task(std::bind_front(std::move(handler), proto::CacheReply()));
  }
  connection_.reset();
}

}  // namespace epochfs::shared_cache
