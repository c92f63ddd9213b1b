#include "server/requester.h"

#include <algorithm>
#include <utility>

#include "proto/message.pb.h"

namespace epochfs::server {

proto::Message make_failure_reply(const Error& error) {
  proto::Message reply;
  reply.mutable_failure()->set_error_number(static_cast<int>(error.code));
  reply.mutable_failure()->set_message(error.message);
  return reply;
}

bool Requester::has_same_connection(const Requester& other) const {
  return connection_.lock() == other.connection_.lock();
}

void Requester::send_reply(proto::Message reply) const {
  reply.set_request_id(request_id_);
  send_notification(std::move(reply));
}

void Requester::send_failure(const Error& error) const { send_reply(make_failure_reply(error)); }

void Requester::send_notification(proto::Message notification) const {
  if (const auto inbound = connection_.lock()) {
    if (inbound->get_history_position) {
      if (std::optional<proto::HistoryPosition> position = inbound->get_history_position()) {
        *notification.mutable_history_position() = *std::move(position);
      }
    }
    inbound->connection->send_message(std::move(notification));
  }
}

void Requester::close_connection() const {
  if (const auto inbound = connection_.lock()) {
    inbound->close();
  }
}

void RequesterGroup::add_requester(const Requester& requester) {
  std::erase_if(requesters_, [&](const Requester& existing) {
    return !existing.is_connected() || existing.has_same_connection(requester);
  });
  requesters_.push_back(requester);
}

bool RequesterGroup::is_connected() const {
  return std::ranges::any_of(requesters_, &Requester::is_connected);
}

void RequesterGroup::send_reply(proto::Message reply) const {
  if (requesters_.empty()) {
    return;
  }
  for (size_t index = 0; index + 1 < requesters_.size(); ++index) {
    requesters_[index].send_reply(reply);
  }
  requesters_.back().send_reply(std::move(reply));
}

void RequesterGroup::close_connections() const {
  for (const Requester& requester : requesters_) {
    requester.close_connection();
  }
}

}  // namespace epochfs::server
