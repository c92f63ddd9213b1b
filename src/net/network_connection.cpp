#include "net/network_connection.h"

#include <tuple>

namespace epochfs::net {

NetworkConnection::NetworkConnection(Runtime& runtime, EventLoop& loop,
                                     RevocationRegistry& revocations, std::string peer_address,
                                     proto::Credential peer_credential,
                                     std::shared_ptr<TrafficCounters> counters)
    : runtime_(runtime),
      loop_(loop),
      revocations_(revocations),
      peer_address_(std::move(peer_address)),
      peer_credential_(std::move(peer_credential)),
      counters_(std::move(counters)) {}

NetworkConnection::~NetworkConnection() {
  if (const std::shared_ptr<Channel> channel = find_channel()) {
    channel->request_close();
  }
}

std::shared_ptr<Channel> NetworkConnection::create_channel(asio::io_context& bulk_context,
                                                           const proto::ConnectionHello& hello) {
  if (!hello.is_cluster_unknown()) {
    peer_cluster_id_ = hello.cluster_id();
  }
  Channel::Callbacks callbacks{
      .on_established = lifetime_.guard_callback(
          [this](proto::Credential credential) { peer_credential_ = std::move(credential); }),
      .on_message = lifetime_.guard_callback(
          [this](proto::Message message) { handle_message(std::move(message)); }),
      .on_closed = lifetime_.guard_callback([this](const Error& error) { handle_close(error); }),
  };
  std::shared_ptr<Channel> channel =
      Channel::create(loop_, bulk_context, hello, std::move(callbacks));
  channel_ = channel;
  return channel;
}

void NetworkConnection::set_handlers(Handlers handlers) {
  handlers_ = std::make_shared<const Handlers>(std::move(handlers));
}

void NetworkConnection::send_shared_message(std::shared_ptr<const proto::Message> message) {
  if (const std::shared_ptr<Channel> channel = find_channel(); channel && !is_peer_revoked()) {
    channel->send_message(std::move(message));
  }
}

void NetworkConnection::set_stall_message(const std::shared_ptr<const proto::Message>& message) {
  if (const std::shared_ptr<Channel> channel = find_channel()) {
    channel->set_stall_message(message);
  }
}

const proto::Credential& NetworkConnection::get_peer_credential() const { return peer_credential_; }

std::shared_ptr<Channel> NetworkConnection::find_channel() const {
  return loop_.check_is_running() ? channel_.lock() : nullptr;
}

bool NetworkConnection::is_peer_revoked() {
  const Result<void> result = revocations_.check_peer(peer_credential_);
  if (const std::shared_ptr<Channel> channel = result ? nullptr : find_channel()) {
    channel->request_close();
    channel_.reset();
    loop_.post_task(
        lifetime_.guard_callback([this, error = result.error()] { handle_close(error); }));
  }
  return !result;
}

void NetworkConnection::handle_message(proto::Message message) {
  if (is_peer_revoked()) {
    return;
  }
  if (message.has_revocations() && peer_credential_.role() == proto::ROLE_SERVER &&
      revocations_.add_revocations(message.revocations())) {
    runtime_.run_in_background(
        [&revocations = revocations_] { std::ignore = revocations.store_revocations(); }, [] {});
  }
  if (const auto handlers = handlers_; handlers->on_message) {
    handlers->on_message(std::move(message));
  }
}

void NetworkConnection::handle_close(const Error& channel_error) {
  // The channel's report of the closure may overtake that of is_peer_revoked.
  const Result<void> peer_check = revocations_.check_peer(peer_credential_);
  const Error& error = peer_check ? channel_error : peer_check.error();
  lifetime_.cancel_callbacks();
  if (const auto handlers = handlers_; handlers->on_closed) {
    handlers->on_closed(
        {error.code, fmt::format("connection with {}: {}", peer_address_, error.message)});
  }
}

}  // namespace epochfs::net
