#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>

#include "server/node/group_commit.h"
#include "server/node/shard_channel.h"
#include "server/node/shard_history.h"
#include "server/shard_context.h"

namespace epochfs::server {

// Implements ShardContext::call_shard for one term. It must outlive its calls.
class PeerCaller {
 public:
  using LocalHandler = std::function<void(proto::PeerRequest, PeerResponder)>;

  // `local_handler` receives the requests to the shard of `context`. `on_later_term` receives a
  // later term of that shard which another shard has seen, and must not destroy this object.
  PeerCaller(ShardContext& context, GroupCommit& group_commit, ShardHistory& history,
             LocalHandler local_handler, std::function<void(uint64_t term)> on_later_term)
      : context_(context),
        group_commit_(group_commit),
        history_(history),
        local_handler_(std::move(local_handler)),
        on_later_term_(std::move(on_later_term)) {}

  [[nodiscard]] std::unique_ptr<PeerCall> call_shard(
      ShardId shard_id, proto::PeerRequest request, std::function<void(proto::PeerReply)> on_reply);
  // Grants from other shards wait for a commit here. This runs `task` behind them, or at once if
  // none waits. A recall that overtook its grant would cancel it, and competing clients would
  // starve.
  void run_after_grants(Task task);

 private:
  class Call;

  void send_request(ShardId shard_id, uint64_t call_id, proto::PeerRequest request);
  [[nodiscard]] proto::PeerHello make_hello(ShardId shard_id) const;
  void receive_hello_reply(ShardId shard_id, const proto::PeerHelloReply& reply);
  void receive_reply(ShardId shard_id, const proto::PeerRequest& request, proto::Message reply);
  void defer_task(Task task);
  void complete_call(uint64_t call_id, proto::PeerReply reply);
  void abandon_call(ShardId shard_id, uint64_t call_id);
  ShardChannel& get_channel(ShardId shard_id);

  ShardContext& context_;
  GroupCommit& group_commit_;
  ShardHistory& history_;
  LocalHandler local_handler_;
  std::function<void(uint64_t term)> on_later_term_;
  std::map<ShardId, ShardChannel> channels_;
  std::map<uint64_t, std::function<void(proto::PeerReply)>> callbacks_;  // By call id.
  uint64_t last_call_id_ = 0;
  uint64_t deferred_task_count_ = 0;
};

}  // namespace epochfs::server
