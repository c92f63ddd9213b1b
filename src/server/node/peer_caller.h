#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>

#include "server/node/group_commit.h"
#include "server/node/shard_channel.h"
#include "server/shard_context.h"

namespace epochfs::server {

// Implements ShardContext::call_shard for one term. It must outlive its calls.
class PeerCaller {
 public:
  using LocalHandler = std::function<void(proto::PeerRequest, PeerResponder)>;

  // `local_handler` receives the requests to the shard of `context`.
  PeerCaller(ShardContext& context, GroupCommit& group_commit, LocalHandler local_handler)
      : context_(context), group_commit_(group_commit), local_handler_(std::move(local_handler)) {}

  [[nodiscard]] std::unique_ptr<PeerCall> call_shard(
      ShardId shard_id, proto::PeerRequest request, std::function<void(proto::PeerReply)> on_reply);

 private:
  class Call;

  void send_request(ShardId shard_id, uint64_t call_id, proto::PeerRequest request);
  void complete_call(uint64_t call_id, proto::PeerReply reply);
  void abandon_call(ShardId shard_id, uint64_t call_id);
  ShardChannel& get_channel(ShardId shard_id);

  ShardContext& context_;
  GroupCommit& group_commit_;
  LocalHandler local_handler_;
  std::map<ShardId, ShardChannel> channels_;
  std::map<uint64_t, std::function<void(proto::PeerReply)>> callbacks_;  // By call id.
  uint64_t last_call_id_ = 0;
};

}  // namespace epochfs::server
