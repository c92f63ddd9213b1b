#include "coordinator/wire_link.h"

#include <gtest/gtest.h>

#include <utility>

#include "proto/message.pb.h"

namespace epochfs::server {

WireLink::WireLink(SimulatedCluster& cluster, SimulatedProcess& process, ShardId shard_id)
    : cluster_(cluster), process_(process), shard_id_(shard_id), retry_timer_(process) {
  reopen_connection();
}

uint64_t WireLink::send_request(proto::Message request) {
  request.set_request_id(++last_request_id_);
  if (connection_ != nullptr) {
    connection_->send_message(request);
  }
  requests_.emplace(last_request_id_, std::move(request));
  return last_request_id_;
}

proto::Message WireLink::wait_for_reply(uint64_t request_id) {
  EXPECT_TRUE(cluster_.get_world().run_until([&] { return has_reply(request_id); }))
      << "request_id=" << request_id << " was not answered";
  return replies_[request_id];
}

void WireLink::reopen_connection() {
  const auto& member_ids = cluster_.get_cluster_map().shards(shard_id_).server_ids();
  const ServerId server_id = member_ids[member_index_ % member_ids.size()];
  connection_ = process_.connect(
      {.address = cluster_.get_server(server_id).get_address(), .service_id = shard_id_});
  connection_->set_handlers(
      {.on_message = [this](proto::Message message) { handle_message(std::move(message)); },
       .on_closed = [this](const Error&) { try_next_server(); }});
  for (const auto& [request_id, request] : requests_) {
    connection_->send_message(request);
  }
}

void WireLink::handle_message(proto::Message message) {
  if (message.has_not_leader()) {
    try_next_server();
  } else if (message.has_shard_notification()) {
    on_notification(message.shard_notification());
  } else if (requests_.erase(message.request_id()) != 0) {
    replies_[message.request_id()] = std::move(message);
  }
}

void WireLink::try_next_server() {
  connection_.reset();
  ++member_index_;
  retry_timer_.start_once(std::chrono::milliseconds(20), [this] { reopen_connection(); });
}

}  // namespace epochfs::server
