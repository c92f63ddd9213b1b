#include "server/node/peer_caller.h"

#include <utility>

#include "base/check.h"
#include "model/cluster_map.h"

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
  proto::PeerHello hello;
  hello.set_shard_id(context_.get_shard_id());
  hello.set_term(context_.get_term());
  const auto on_reply = [this](uint64_t call_id, proto::PeerReply reply) {
    complete_call(call_id, std::move(reply));
  };
  return channels_
      .try_emplace(shard_id, context_.get_runtime(), context_.get_cluster_map(), shard_id,
                   std::move(hello), on_reply)
      .first->second;
}

}  // namespace epochfs::server
