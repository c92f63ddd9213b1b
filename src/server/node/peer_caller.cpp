#include "server/node/peer_caller.h"

#include <utility>

#include "base/check.h"
#include "model/cluster_map.h"
#include "proto/message.pb.h"

namespace epochfs::server {

class PeerCaller::Call final : public PeerCall {
 public:
  Call(PeerCaller& caller, ShardId shard_id, uint64_t call_id)
      : caller_(caller), shard_id_(shard_id), call_id_(call_id) {}
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;
  ~Call() override { caller_.abandon_call(shard_id_, call_id_); }

 private:
  PeerCaller& caller_;
  ShardId shard_id_;
  uint64_t call_id_;
};

std::unique_ptr<PeerCall> PeerCaller::call_shard(ShardId shard_id, proto::PeerRequest request,
                                                 std::function<void(proto::PeerReply)> on_reply) {
  CHECK(shard_id < count_placements(context_.get_cluster_map()), "shard_id={}", shard_id);
  const uint64_t call_id = ++last_call_id_;
  callbacks_.emplace(call_id, std::move(on_reply));
  // The receiver fences earlier terms, so a request needs no confirmation of this one.
  group_commit_.run_after_writes([this, shard_id, call_id, request = std::move(request)]() mutable {
    if (callbacks_.contains(call_id)) {
      send_request(shard_id, call_id, std::move(request));
    }
  });
  return std::make_unique<Call>(*this, shard_id, call_id);
}

void PeerCaller::send_request(ShardId shard_id, uint64_t call_id, proto::PeerRequest request) {
  if (shard_id != context_.get_shard_id()) {
    get_channel(shard_id).send_request(call_id, std::move(request));
    return;
  }
  local_handler_(std::move(request), [this, call_id](proto::PeerReply reply) {
    group_commit_.run_after_commit([this, call_id, reply = std::move(reply)]() mutable {
      complete_call(call_id, std::move(reply));
    });
  });
}

proto::PeerHello PeerCaller::make_hello(ShardId shard_id) const {
  proto::PeerHello hello;
  hello.set_shard_id(context_.get_shard_id());
  hello.set_term(context_.get_term());
  *hello.mutable_cluster_map() = context_.get_cluster_map();
  if (std::optional<proto::HistoryPosition> position = history_.find_peer_position(shard_id)) {
    *hello.mutable_observed_position() = *std::move(position);
  }
  return hello;
}

void PeerCaller::receive_hello_reply(ShardId shard_id, const proto::PeerHelloReply& reply) {
  if (reply.later_term() != 0) {
    on_later_term_(reply.later_term());
  } else if (reply.is_history_lost()) {
    history_.record_peer_loss(shard_id);
  }
}

// A session relies on another shard for its leases, its locks and its applied parts. Everything
// else that it reads there is covered by a lease. A client sees a grant only once its position is
// stored.
void PeerCaller::receive_reply(ShardId shard_id, const proto::PeerRequest& request,
                               proto::Message reply) {
  const proto::ShardRequest& relayed = request.relayed().request();
  const bool is_grant =
      reply.has_history_position() && (relayed.has_acquire() || relayed.has_lock());
  if (is_grant || (reply.has_history_position() && request.has_apply())) {
    history_.store_peer_position(shard_id, reply.history_position());
  }
  if (!is_grant) {
    complete_call(reply.request_id(), std::move(*reply.mutable_peer_reply()));
    return;
  }
  defer_task([this, reply = std::move(reply)]() mutable {
    complete_call(reply.request_id(), std::move(*reply.mutable_peer_reply()));
  });
}

void PeerCaller::run_after_grants(Task task) {
  if (deferred_task_count_ == 0) {
    task();
  } else {
    defer_task(std::move(task));
  }
}

void PeerCaller::defer_task(Task task) {
  ++deferred_task_count_;
  group_commit_.run_after_writes([this, task = std::move(task)] {
    --deferred_task_count_;
    task();
  });
}

void PeerCaller::complete_call(uint64_t call_id, proto::PeerReply reply) {
  if (auto callback = callbacks_.extract(call_id)) {
    callback.mapped()(std::move(reply));
  }
}

void PeerCaller::abandon_call(ShardId shard_id, uint64_t call_id) {
  callbacks_.erase(call_id);
  if (const auto channel = channels_.find(shard_id); channel != channels_.end()) {
    channel->second.abandon_request(call_id);
  }
}

ShardChannel& PeerCaller::get_channel(ShardId shard_id) {
  if (const auto channel = channels_.find(shard_id); channel != channels_.end()) {
    return channel->second;
  }
  ShardChannel::Handlers handlers{
      .make_hello = std::bind_front(&PeerCaller::make_hello, this, shard_id),
      .on_hello_reply = std::bind_front(&PeerCaller::receive_hello_reply, this, shard_id),
      .on_reply = std::bind_front(&PeerCaller::receive_reply, this, shard_id)};
  return channels_
      .try_emplace(shard_id, context_.get_runtime(), context_.get_cluster_map(), shard_id,
                   std::move(handlers))
      .first->second;
}

}  // namespace epochfs::server
